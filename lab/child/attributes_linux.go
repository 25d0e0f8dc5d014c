package child

import "syscall"

// attributes keeps the terminal's interrupt from the child, so that its parent
// decides how it ends, and has the kernel end it with its parent even if frozen.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
