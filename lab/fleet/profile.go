package fleet

import (
	"bytes"
	"context"
	"errors"
	"runtime/pprof"
)

// profile writes this process's CPU profile, from the start until edits stop, and its heap profile then.
func (w *worker) profile(ctx context.Context) error {
	var cpu, heap bytes.Buffer
	w.log.wait(ctx, 0)
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	w.log.wait(ctx, w.Duration.D())
	pprof.StopCPUProfile()
	return errors.Join(pprof.WriteHeapProfile(&heap), image{"cpu.pprof": cpu.Bytes(), "heap.pprof": heap.Bytes()}.write(w.share.Out))
}
