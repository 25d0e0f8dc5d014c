package desktop

import (
	"context"

	"golang.org/x/sys/windows"
)

// CanNotify never fails, since a message box needs no other program.
func CanNotify() error { return nil }

// notify returns once the owner has closed the box, so that there is never more than one.
func notify(context.Context) error {
	_, err := windows.MessageBox(0, windows.StringToUTF16Ptr(body), windows.StringToUTF16Ptr(title), windows.MB_ICONWARNING|windows.MB_TOPMOST)
	return err
}
