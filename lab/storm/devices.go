package storm

import (
	"context"
	"errors"
	"net/netip"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/light"
)

var devicesRole = child.Role{Name: "storm-devices", Run: runDevices}

// part is one process's share of the devices.
type part struct {
	Options   options
	Mailbox   netip.AddrPort
	Index, Of int
}

// runDevices says when it is ready, is told when the storm begins, and answers with its tally.
func runDevices(parent *child.Pipe) error {
	var job part
	if err := parent.Receive(&job); err != nil {
		return err
	}
	debug.SetGCPercent(300) // Their cores are scarcer than memory.
	f, err := job.Options.fleet()
	if err != nil {
		return err
	}
	network := light.OwnAddresses(job.Options.block())
	network.Servers = job.Options.place(f, job.Mailbox)
	crowd, err := light.NewCrowd(f, network, job.Index, job.Of)
	if err != nil {
		return err
	}
	var start time.Time
	if err := errors.Join(parent.Send(true), parent.Receive(&start)); err != nil {
		return err
	}
	ctx, stop := context.WithDeadline(context.Background(), start.Add(job.Options.Length))
	defer stop()
	var profiling errgroup.Group
	if job.Index == 0 {
		profiling.Go(func() error { return job.Options.profile(start, "devices") })
	}
	crowd.Run(ctx, start, light.LeastWarmUp(f.Light))
	return errors.Join(profiling.Wait(), crowd.Close(), parent.Send(crowd.Tally()))
}
