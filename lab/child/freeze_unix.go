//go:build unix

package child

import "syscall"

// Freeze stops the child, or lets it go on. Its connections stay open.
func (p *Process) Freeze(frozen bool) error {
	if frozen {
		return p.cmd.Process.Signal(syscall.SIGSTOP)
	}
	return p.cmd.Process.Signal(syscall.SIGCONT)
}
