//go:build !linux

package transport

import "syscall"

func delayAcks(string, string, syscall.RawConn) error { return nil }
