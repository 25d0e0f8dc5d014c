package mailbox

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableFile writes a table a paceStep at a time. Pebble writes block by block,
// which costs the kernel far more for each byte.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newTableFile(f vfs.File) tableFile { return tableFile{f, bufio.NewWriterSize(f, paceStep)} }

func (f tableFile) Write(b []byte) (int, error) { return f.buffer.Write(b) }

func (f tableFile) flushThen(sync func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return sync()
}

func (f tableFile) Sync() error     { return f.flushThen(f.File.Sync) }
func (f tableFile) SyncData() error { return f.flushThen(f.File.SyncData) }
func (f tableFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// SyncTo only starts writing back, so it never counts as having synced the buffer.
func (f tableFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}
