package wholefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"

	"github.com/rogpeppe/go-internal/robustio"
	"golang.org/x/sys/windows"
)

// fullErrors has ENOSPC for the project's own refusals. Windows never gives it.
var fullErrors = []syscall.Errno{
	syscall.ENOSPC, syscall.EDQUOT, windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED,
}

// makePrivate has create make a file or folder that only this user and the system can use.
// Windows ignores mode bits, and would otherwise give it the access list of the folder above.
func makePrivate(name string, create func(name *uint16, access *windows.SecurityAttributes) error) error {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	// P inherits nothing, OICI hands the entry down to a folder's contents, and FA is full access.
	list, err := windows.SecurityDescriptorFromString("D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;" + user.User.Sid.String() + ")")
	if err != nil {
		return err
	}
	access := windows.SecurityAttributes{SecurityDescriptor: list}
	access.Length = uint32(unsafe.Sizeof(access))
	wide, err := windows.UTF16PtrFromString(name)
	if err == nil {
		err = create(wide, &access)
	}
	if err != nil {
		return &fs.PathError{Op: "create", Path: name, Err: err}
	}
	return nil
}

func createPrivate(name string) (file *os.File, err error) {
	err = makePrivate(name, func(wide *uint16, access *windows.SecurityAttributes) error {
		const readWrite = windows.GENERIC_READ | windows.GENERIC_WRITE
		handle, err := windows.CreateFile(wide, readWrite, 0, access, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
		if err == nil {
			file = os.NewFile(uintptr(handle), name)
		}
		return err
	})
	return file, err
}

// closeTwin does nothing, since Windows tells a file system only of the last handle's end.
func closeTwin(*os.File) error { return nil }

// abandoned leaves it to Windows, which removes no file that its writer has open.
func abandoned(string) bool { return true }

// MakeDir makes a folder whose files only its owner can read, and any folders above it.
// One that exists is left as it is.
func MakeDir(dir string) error {
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(dir)), 0o700); err != nil {
		return err
	}
	err := makePrivate(dir, windows.CreateDirectory)
	if info, statErr := os.Stat(dir); statErr == nil && info.IsDir() {
		return nil
	}
	return err
}

// Rename moves a file, in place of any other of the new name. It tries for two seconds,
// since a virus scanner holds a new file open for a moment.
func Rename(from, to string) error {
	if err := robustio.Rename(from, to); err != nil {
		return err
	}
	// Windows cannot flush a folder, but flushing a file writes its metadata too.
	file, err := os.OpenFile(to, os.O_WRONLY, 0)
	if err != nil {
		return nil //nolint:nilerr // The file has its name, and the scanner may have the file.
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncDir does nothing here: Rename has done what Windows allows.
func SyncDir(string) error { return nil }
