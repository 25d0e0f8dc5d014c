package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"

	"keystead.example/keystead/internal/host/sleep"
)

const (
	// pipeBuffer lets a writer go on before its peer reads, as a socket does.
	pipeBuffer = 64 << 10
	busyRetry  = 5 * time.Millisecond
)

type pipeAddr string

func (pipeAddr) Network() string  { return "pipe" }
func (a pipeAddr) String() string { return string(a) }

// pipeConn is one end of a named pipe. Its handle is overlapped, so the file has deadlines, and Close ends a Read.
type pipeConn struct{ *os.File }

func (c pipeConn) LocalAddr() net.Addr  { return pipeAddr(c.Name()) }
func (c pipeConn) RemoteAddr() net.Addr { return pipeAddr(c.Name()) }

// pipeListener always has one instance of its pipe waiting, so that the name is never free for another user to take.
type pipeListener struct {
	name    string
	access  *windows.SECURITY_DESCRIPTOR
	closing windows.Handle // an event
	close   func() error

	mu      sync.Mutex // held for all of an Accept
	waiting windows.Handle
}

// listenPipe makes a pipe that only this user can open, and only on this machine. It fails if the name is taken.
func listenPipe(name string) (*pipeListener, error) {
	me, err := ownUser()
	if err != nil {
		return nil, err
	}
	l := &pipeListener{name: name}
	if l.access, err = windows.SecurityDescriptorFromString(fmt.Sprintf("O:%sD:P(A;;GA;;;%[1]s)", me)); err != nil {
		return nil, err
	}
	if l.waiting, err = l.instance(windows.FILE_FLAG_FIRST_PIPE_INSTANCE); err != nil {
		return nil, err
	}
	if l.closing, err = windows.CreateEvent(nil, 1, 0, nil); err != nil {
		return nil, errors.Join(err, windows.Close(l.waiting))
	}
	l.close = sync.OnceValue(func() error {
		err := windows.SetEvent(l.closing)
		l.mu.Lock()
		defer l.mu.Unlock()
		err, l.waiting = errors.Join(err, windows.Close(l.waiting), windows.Close(l.closing)), 0
		return err
	})
	return l, nil
}

func (l *pipeListener) instance(flags uint32) (windows.Handle, error) {
	access := windows.SecurityAttributes{SecurityDescriptor: l.access}
	access.Length = uint32(unsafe.Sizeof(access))
	return windows.CreateNamedPipe(windows.StringToUTF16Ptr(l.name), flags|windows.PIPE_ACCESS_DUPLEX|windows.FILE_FLAG_OVERLAPPED,
		windows.PIPE_REJECT_REMOTE_CLIENTS, windows.PIPE_UNLIMITED_INSTANCES, pipeBuffer, pipeBuffer, 0, &access)
}

func (l *pipeListener) Accept() (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == 0 {
		return nil, net.ErrClosed
	}
	// A client may have come before the wait, and even have left again.
	if err := l.awaitClient(); err != nil && !errors.Is(err, windows.ERROR_PIPE_CONNECTED) && !errors.Is(err, windows.ERROR_NO_DATA) {
		return nil, err
	}
	next, err := l.instance(0)
	if err != nil {
		return nil, err
	}
	conn := pipeConn{os.NewFile(uintptr(l.waiting), l.name)}
	l.waiting = next
	return conn, nil
}

func (l *pipeListener) awaitClient() error {
	came, err := windows.CreateEvent(nil, 1, 0, nil)
	if err != nil {
		return err
	}
	defer windows.Close(came) //nolint:errcheck // only waited for
	request := &windows.Overlapped{HEvent: came}
	var pinned runtime.Pinner // The kernel writes to it after the call has returned.
	pinned.Pin(request)
	defer pinned.Unpin()
	if err := windows.ConnectNamedPipe(l.waiting, request); !errors.Is(err, windows.ERROR_IO_PENDING) {
		return err
	}
	first, err := windows.WaitForMultipleObjects([]windows.Handle{came, l.closing}, false, windows.INFINITE)
	if err != nil || first != windows.WAIT_OBJECT_0 {
		_ = windows.CancelIoEx(l.waiting, request)
		err = cmp.Or(err, net.ErrClosed)
	}
	return cmp.Or(err, windows.GetOverlappedResult(l.waiting, request, new(uint32), true))
}

func (l *pipeListener) Close() error   { return l.close() }
func (l *pipeListener) Addr() net.Addr { return pipeAddr(l.name) }

// dialPipe gives the other end no right to act as this user. A pipe has no queue, so the dial itself waits for a host that has stopped.
func dialPipe(ctx context.Context, name string) (net.Conn, error) {
	const flags = windows.FILE_FLAG_OVERLAPPED | windows.SECURITY_SQOS_PRESENT | windows.SECURITY_ANONYMOUS
	for deadline := time.Now().Add(helloTimeout); time.Now().Before(deadline); {
		handle, err := windows.CreateFile(windows.StringToUTF16Ptr(name), windows.GENERIC_READ|windows.GENERIC_WRITE, 0, nil, windows.OPEN_EXISTING, flags, 0)
		if err == nil {
			return pipeConn{os.NewFile(uintptr(handle), name)}, nil
		} else if !errors.Is(err, windows.ERROR_PIPE_BUSY) {
			return nil, err
		}
		if err := sleep.For(ctx, busyRetry); err != nil {
			return nil, err
		}
	}
	return nil, ErrSilent
}
