//go:build !linux

package store

import "os"

func openOften(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0o600) }
