package daemon

import (
	"context"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// A batch of an export ends at so many entries, or after one with files.
const exportBatch = 256

// Export writes the vault's entries to an [Entries]. They travel in batches, so that
// the two ends work at once and no frame has to hold all the attachments.
// Its argument is that of ExportPartial, and it returns the rest of that one's result.
var Export = define("export-partial", ops.NeedsKeys, func(_ context.Context, s *session, skipMissing bool) (keystead.Exported, error) {
	return s.sendEntries(s.vault.ExportPartial(skipMissing))
})

// ExportLogins is Export for the library's method of this name.
var ExportLogins = define("export-logins", ops.NeedsKeys, func(_ context.Context, s *session, _ ops.None) (keystead.Exported, error) {
	return s.sendEntries(s.vault.ExportLogins())
})

func (s *session) sendEntries(all keystead.Exported, err error) (keystead.Exported, error) {
	entries := all.Entries
	all.Entries = nil
	// The entries are as good as the keys, so a client that has stopped reading loses them at a lock.
	defer context.AfterFunc(s.using.revoked, func() { _ = s.conn.Close() })()
	for len(entries) > 0 && err == nil {
		n := 1
		for n < min(len(entries), exportBatch) && len(entries[n-1].Files) == 0 {
			n++
		}
		if !s.keys.await(s.using, func() { err = writeValue(s.writer(), frameData, entries[:n]) }) {
			err = errRevoked
		}
		entries = entries[n:]
	}
	return all, err
}

// Entries gathers what Export sends.
type Entries []keystead.Entry

// Write takes one batch.
func (e *Entries) Write(frame []byte) (int, error) {
	var batch []keystead.Entry
	if err := decMode.Unmarshal(frame, &batch); err != nil {
		return 0, err
	}
	*e = append(*e, batch...)
	return len(frame), nil
}
