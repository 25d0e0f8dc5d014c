package daemon

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// getPeerPID is SIO_AF_UNIX_GETPEERPID.
const getPeerPID = windows.IOC_OUT | windows.IOC_VENDOR | 256

// peerProcess takes either end of the control pipe, or a socket of the ssh-agent.
func peerProcess(fd uintptr) (_ int, err error) {
	var pid, flags, n uint32
	switch handle := windows.Handle(fd); {
	case windows.GetNamedPipeInfo(handle, &flags, nil, nil, nil) != nil:
		err = windows.WSAIoctl(handle, getPeerPID, nil, 0, (*byte)(unsafe.Pointer(&pid)), uint32(unsafe.Sizeof(pid)), &n, nil, 0)
	case flags&windows.PIPE_SERVER_END != 0:
		err = windows.GetNamedPipeClientProcessId(handle, &pid)
	default:
		err = windows.GetNamedPipeServerProcessId(handle, &pid)
	}
	return int(pid), err
}

// terminate is as a crash, which loses nothing. Windows has no signal for a process in another console.
func terminate(p *os.Process) error { return p.Kill() }

func sameUser(fd uintptr) (bool, error) {
	pid, err := peerProcess(fd)
	if err != nil {
		return false, err
	}
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, uint32(pid))
	if err != nil {
		return false, err
	}
	defer windows.CloseHandle(process) //nolint:errcheck // only queried
	var token windows.Token
	if err := windows.OpenProcessToken(process, windows.TOKEN_QUERY, &token); err != nil {
		return false, err
	}
	defer token.Close()
	theirs, err := token.GetTokenUser()
	if err != nil {
		return false, err
	}
	ours, err := ownUser()
	if err != nil {
		return false, err
	}
	return theirs.User.Sid.Equals(ours), nil
}

// ProtectMemory has nothing to do on Windows, where the Go runtime already
// keeps a crash from Windows Error Reporting.
func ProtectMemory() error { return nil }
