package fleet

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"runtime/pprof"
)

// profile writes this process's CPU profile, over the whole run, and its heap profile at the end.
func (w *worker) profile(ctx context.Context, n int) error {
	var cpu, heap bytes.Buffer
	w.log.wait(ctx, 0)
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	w.log.wait(ctx, w.End())
	pprof.StopCPUProfile()
	if err := pprof.WriteHeapProfile(&heap); err != nil {
		return err
	}
	return image{fmt.Sprint("cpu-", n): cpu.Bytes(), fmt.Sprint("heap-", n): heap.Bytes()}.write(filepath.Join(w.share.Out, "profiles"))
}
