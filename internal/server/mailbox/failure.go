package mailbox

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"keystead.example/keystead/internal/host/wholefile"
)

var (
	// errDamagedBox means that one box disagrees with its own index. The rest of the store can be trusted.
	errDamagedBox = errors.New("damaged box in the mailbox store")
	errInUse      = errors.New("another mailbox is using it")
	errFormat     = errors.New("the store was written by a newer keystead-server")
	// errLogWrite means that the store could not write or flush its log or manifest, after which
	// the disk's contents are unknown. The next start reads what is really there.
	errLogWrite = errors.New("the store cannot write its log")
)

// shortage reports whether the system lacks space or descriptors, which may be freed at any moment.
func shortage(err error) bool {
	return wholefile.NoSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// isDamage reports whether a failure of the store lies in its files, so that an empty
// store would not have it. Pebble has many ways to say so, and marks only some of them
// as corruption. So it is the other causes that are listed: ours, and the system's.
func isDamage(err error) bool {
	if errors.Is(err, errInUse) || errors.Is(err, errFormat) || errors.Is(err, errLogWrite) {
		return false
	}
	if _, fromSystem := errors.AsType[syscall.Errno](err); !fromSystem || errors.Is(err, fs.ErrNotExist) {
		return true
	}
	// A bad sector, or a file system that checks its own sums.
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && !errors.Is(err, syscall.ENOMEM)
}

// withRepair adds the step that puts right a failure that the mailbox cannot heal.
func withRepair(err error, dir string) error {
	step := "check that disk, and that this user can write there, then start again. " +
		"It is safe to delete " + dir + ", which devices refill, but keep server.key"
	switch {
	case errors.Is(err, errInUse):
		step = "stop the other mailbox, or give this one a --dir of its own"
	case errors.Is(err, errFormat):
		step = "run the newer program, or delete " + dir + ", which devices refill"
	case wholefile.NoSpace(err):
		step = "the disk is full. Free some space, or delete " + dir + ", which devices refill, then start again"
	}
	return fmt.Errorf("the mailbox store in %s: %w\nhint: %s", dir, err, step)
}
