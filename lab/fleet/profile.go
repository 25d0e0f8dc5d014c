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

// profileName is where a server that starts now writes its CPU profile, if it is to.
func (r *serverRun) profileName() string {
	if !r.share.Profile {
		return ""
	}
	return filepath.Join(r.share.Out, "profiles", fmt.Sprintf("%s-%d-at%.0f", r.plan.Role, r.index, r.log.now().Seconds()))
}

// profile writes this process's CPU profile, for as long as work is counted, and its heap profile at the end.
func (w *worker) profile(ctx context.Context, n int) error {
	var cpu, heap bytes.Buffer
	w.log.wait(ctx, workFrom(w.Workload))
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
