// Package exporter writes a vault in formats that other programs read.
package exporter

import (
	"errors"
	"io"

	"keystead.example/keystead"
)

// JSON writes entries unencrypted, and loses nothing of them.
func JSON(w io.Writer, entries []keystead.Entry) error { return errors.ErrUnsupported }

// KDBX writes entries as a KeePass database, version 4, encrypted under password.
func KDBX(w io.Writer, entries []keystead.Entry, password []byte) error {
	return errors.ErrUnsupported
}

// KDBXLosses says what KDBX would not carry exactly, in lines that are safe to print.
func KDBXLosses(entries []keystead.Entry) []string { return nil }
