package store

import (
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

const errWriteProtected = windows.ERROR_WRITE_PROTECT

// owner is the same for all files, since a new one takes its access list from the folder.
func owner(fs.FileInfo) int { return os.Geteuid() }

// release gives up a file that bbolt panicked on.
func release(file *os.File) { _ = file.Close() }
