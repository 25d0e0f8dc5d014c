//go:build !linux

package store

import "os"

func openToCheck(path string) (*os.File, error) { return os.Open(path) }
