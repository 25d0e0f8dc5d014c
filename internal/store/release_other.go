//go:build !unix

package store

import "os"

// release gives up a file that bbolt panicked on while opening.
func release(file *os.File) { _ = file.Close() }
