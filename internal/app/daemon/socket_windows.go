package daemon

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// On Windows the control socket is a named pipe, and the file in the folder holds a random part of its name.
// All users' pipes share one set of names, so another user could take one that he can foresee. See journal/windows.md.

// pipeName also depends on where the folder really is. A copy of the folder has the file too, and must not lead to this host.
func pipeName(dir, token string) (string, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer folder.Close()
	const volumeNameNT = 2 // which every volume has, unlike a drive's letter
	place := make([]uint16, windows.MAX_LONG_PATH)
	if _, err := windows.GetFinalPathNameByHandle(windows.Handle(folder.Fd()), &place[0], uint32(len(place)), volumeNameNT); err != nil {
		return "", err
	}
	return fmt.Sprintf(`\\.\pipe\keystead-%x`, sha256.Sum256([]byte(token+" "+windows.UTF16ToString(place)))), nil
}

func bind(dir string) (net.Listener, error) {
	token := rand.Text()
	name, err := pipeName(dir, token)
	if err != nil {
		return nil, err
	}
	l, err := listenPipe(name)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, socketName)
	_ = os.Remove(path) // This fails while a command is reading the file, which can still be written over.
	if err := os.WriteFile(path, []byte(token), 0o600); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func connect(ctx context.Context, dir string) (net.Conn, error) {
	token, err := os.ReadFile(filepath.Join(dir, socketName))
	if err != nil {
		return nil, err
	}
	name, err := pipeName(dir, string(token))
	if err != nil {
		return nil, err
	}
	conn, err := dialPipe(ctx, name)
	if err != nil {
		return nil, err
	}
	if ours, err := askKernel(conn, ownsPipe); err != nil || !ours {
		return nil, errors.Join(ErrNotOwner, err, conn.Close())
	}
	return conn, nil
}

// ownsPipe guards against another user who has taken a dead host's name. The ID of the process that made a pipe
// is not enough, since it can have passed to one of ours.
func ownsPipe(fd uintptr) (bool, error) {
	security, err := windows.GetSecurityInfo(windows.Handle(fd), windows.SE_KERNEL_OBJECT, windows.OWNER_SECURITY_INFORMATION)
	if err != nil {
		return false, err
	}
	owner, _, err := security.Owner()
	if err != nil || owner == nil {
		return false, err
	}
	me, err := ownUser()
	return err == nil && owner.Equals(me), err
}

func ownUser() (*windows.SID, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	return user.User.Sid, nil
}
