//go:build unix

package daemon

import (
	"os"
	"syscall"
)

// terminate also wakes a process that was suspended, which would not otherwise act on the signal.
func terminate(p *os.Process) error {
	if err := p.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return p.Signal(syscall.SIGCONT)
}
