package storm

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/lab/child"
)

// cores is a set of processors.
type cores struct{ unix.CPUSet }

// splitCores gives so many of this process's processors to the mailbox, and the rest to the devices.
func splitCores(n int) (mailbox, devices cores, err error) {
	if err := unix.SchedGetaffinity(0, &devices.CPUSet); err != nil {
		return mailbox, devices, err
	}
	return devices.split(n)
}

// split takes so many for servers, and leaves the rest.
func (c cores) split(n int) (servers, devices cores, err error) {
	if devices = c; devices.Count() <= n {
		return servers, devices, fmt.Errorf("this process has %d processors, which leaves the devices none", devices.Count())
	}
	for i := 0; servers.Count() < n; i++ {
		if devices.IsSet(i) {
			servers.Set(i)
			devices.Clear(i)
		}
	}
	return servers, devices, nil
}

// start runs a role on these processors alone. A child has those of the thread that starts it.
func (c cores) start(role child.Role, first any, threads int) (*child.Process, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var own unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(0, &own), unix.SchedSetaffinity(0, &c.CPUSet)); err != nil {
		return nil, err
	}
	p, err := role.Start(first, fmt.Sprint("GOMAXPROCS=", threads))
	return p, errors.Join(err, unix.SchedSetaffinity(0, &own))
}

func uncache(name string) error {
	f, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
}
