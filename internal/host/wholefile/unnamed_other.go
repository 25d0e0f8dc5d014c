//go:build !linux

package wholefile

import (
	"errors"
	"os"
)

// Only Linux can give a name to a file that has none.

func createUnnamed(_, _ string) *os.File { return nil }

func link(*os.File, string) error { return errors.ErrUnsupported }
