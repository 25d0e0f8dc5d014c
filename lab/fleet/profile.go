package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"
)

// profileName is where a server that starts now writes its CPU profile, if it is to.
func (r *serverRun) profileName() string {
	if !r.share.Profile {
		return ""
	}
	return filepath.Join(r.share.Out, "profiles", fmt.Sprintf("%s-%d-at%.0f", r.plan.Role, r.index, r.log.now().Seconds()))
}

// profileFirst is how long the first of a process's two CPU profiles lasts. After an outage, that is the work for which edits wait.
const profileFirst = 8 * time.Second

// profile writes this process's CPU profiles, for as long as work is counted, and its heap profile at the end.
func (p *placement) profile(ctx context.Context, c clock, out, name string) error {
	var first, later, heap bytes.Buffer
	from := workFrom(p.Workload)
	c.wait(ctx, from)
	until := func(end time.Duration, cpu *bytes.Buffer) error {
		if err := pprof.StartCPUProfile(cpu); err != nil {
			return err
		}
		c.wait(ctx, end)
		pprof.StopCPUProfile()
		return nil
	}
	if err := errors.Join(until(from+profileFirst, &first), until(p.End(), &later)); err != nil {
		return err
	}
	dir := filepath.Join(out, "profiles")
	return errors.Join(pprof.WriteHeapProfile(&heap), os.MkdirAll(dir, 0o750),
		os.WriteFile(filepath.Join(dir, "cpu-first-"+name), first.Bytes(), 0o600),
		os.WriteFile(filepath.Join(dir, "cpu-later-"+name), later.Bytes(), 0o600),
		os.WriteFile(filepath.Join(dir, "heap-"+name), heap.Bytes(), 0o600))
}
