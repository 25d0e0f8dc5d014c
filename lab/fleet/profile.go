package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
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
	dir := filepath.Join(w.share.Out, "profiles")
	return errors.Join(pprof.WriteHeapProfile(&heap), os.MkdirAll(dir, 0o750),
		os.WriteFile(filepath.Join(dir, fmt.Sprint("cpu-", n)), cpu.Bytes(), 0o600),
		os.WriteFile(filepath.Join(dir, fmt.Sprint("heap-", n)), heap.Bytes(), 0o600))
}
