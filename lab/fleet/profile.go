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
func (p *placement) profile(ctx context.Context, c clock, out, name string) error {
	var cpu, heap bytes.Buffer
	c.wait(ctx, workFrom(p.Workload))
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	c.wait(ctx, p.End())
	pprof.StopCPUProfile()
	dir := filepath.Join(out, "profiles")
	return errors.Join(pprof.WriteHeapProfile(&heap), os.MkdirAll(dir, 0o750),
		os.WriteFile(filepath.Join(dir, "cpu-"+name), cpu.Bytes(), 0o600),
		os.WriteFile(filepath.Join(dir, "heap-"+name), heap.Bytes(), 0o600))
}
