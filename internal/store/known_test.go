package store

import (
	"errors"
	"testing"
	"testing/synctest"

	"keystead.example/keystead/internal/knownbug"
)

// The reader is stopped where lookOnce has just opened the files.
func TestASuspendedReaderDoesNotKeepTheAppOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		app := fresh(t)
		ok(t, app.Close())
		reader := &Store{folder: &Folder{dir: app.folder.dir, flush: syncData}}
		ok(t, reader.open(fileName))
		opened, wrong := app.folder.Open()
		ok(t, reader.Close())
		if errors.Is(wrong, ErrInUse) {
			var err error
			opened, err = app.folder.Open()
			ok(t, err)
		} else {
			ok(t, wrong)
		}
		*app = *opened
		knownbug.Shows(t, "H6-suspended-reader-closes-the-app", wrong)
	})
}
