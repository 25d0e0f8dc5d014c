package store

import (
	"os"

	"golang.org/x/sys/windows"
)

const errWriteProtected = windows.ERROR_WRITE_PROTECT

// release gives up a file that bbolt panicked on.
func release(file *os.File) { _ = file.Close() }
