package daemon

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// getPeerPID is SIO_AF_UNIX_GETPEERPID.
const getPeerPID = windows.IOC_OUT | windows.IOC_VENDOR | 256

func peerProcess(fd uintptr) (int, error) {
	var pid, n uint32
	err := windows.WSAIoctl(windows.Handle(fd), getPeerPID, nil, 0,
		(*byte)(unsafe.Pointer(&pid)), uint32(unsafe.Sizeof(pid)), &n, nil, 0)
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
	ours, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return false, err
	}
	return theirs.User.Sid.Equals(ours.User.Sid), nil
}

// ProtectMemory has nothing to do on Windows, where the Go runtime already
// keeps a crash from Windows Error Reporting.
func ProtectMemory() error { return nil }
