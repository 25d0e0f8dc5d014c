package webstore

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// The head lies among the entries, so that one Range reads a store as it stood at one moment.
func (p place) entries() string { return string(p) + "e/" }
func (p place) headKey() string { return p.entries() + "head" }
func (p place) chunks() string  { return string(p) + "c/" }

func (p place) entryKey(t kv.Table, key []byte) string {
	return p.entries() + string(rune('0'+t)) + hex.EncodeToString(key)
}

func (p place) chunkKey(key []byte) string { return p.chunks() + hex.EncodeToString(key) }

// parseEntryKey is the inverse of entryKey.
func (p place) parseEntryKey(name string) (t kv.Table, key []byte, ok bool) {
	name = strings.TrimPrefix(name, p.entries())
	if name == "" {
		return 0, nil, false
	}
	key, err := hex.DecodeString(name[1:])
	t = kv.Table(name[0] - '0')
	return t, key, err == nil && t < kv.NumTables
}

// head tells one state of a store from any other.
type head struct{ commits, tally uint64 }

const headSize = 1 + 8 + 8

func (h head) encode() []byte {
	return checksum.Add(nil, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{format.Version}, h.commits), h.tally))
}

func decodeHead(stored []byte) (head, error) {
	data, err := checksum.Strip(nil, stored)
	switch {
	case err == nil && len(data) > 0 && data[0] > format.Version:
		return head{}, fmt.Errorf("the vault's store has %w", format.VersionError{Got: int(data[0])})
	case err != nil || len(data) != headSize:
		return head{}, fmt.Errorf("%w: its head cannot be read", kv.ErrDamaged)
	}
	return head{binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:])}, nil
}

// contents is what an open store has in memory.
type contents struct {
	// tables has each value with its checksum. In place of a chunk it has a stub, which is the chunk's size.
	tables [kv.NumTables]map[string][]byte
	head   head
	stored []byte // the head, as the backend has it
}

const stubSize = 4 + checksum.Size

func newContents() (c contents) {
	for t := range c.tables {
		c.tables[t] = map[string][]byte{}
	}
	return c
}

// entryOf returns what a write leaves in its table, which is nil if it deletes.
func entryOf(w kv.Write) []byte {
	switch {
	case w.Value == nil:
		return nil
	case w.Table == kv.Chunks:
		return checksum.Add(w.Key, binary.BigEndian.AppendUint32(nil, uint32(len(w.Value))))
	}
	return checksum.Add(w.Key, w.Value)
}

// sizeOf returns that of an entry's value.
func sizeOf(t kv.Table, entry []byte) int {
	if t == kv.Chunks {
		return int(binary.BigEndian.Uint32(entry))
	}
	return len(entry) - checksum.Size
}

func shareOf(t kv.Table, key, entry []byte) uint64 {
	if entry == nil {
		return 0
	}
	return checksum.Share(t, key, int64(sizeOf(t, entry)+checksum.Size), entry)
}

// set changes one entry and the tally, and returns the entry that was there.
func (c *contents) set(t kv.Table, key, entry []byte) (old []byte) {
	old = c.tables[t][string(key)]
	if c.head.tally += shareOf(t, key, entry) - shareOf(t, key, old); entry == nil {
		delete(c.tables[t], string(key))
	} else {
		c.tables[t][string(key)] = entry
	}
	return old
}

// readContents checks every checksum but the chunks', and the tally.
func readContents(db Backend, p place) (contents, error) {
	c := newContents()
	all, err := db.Range(p.entries(), "", 0)
	if err != nil {
		return c, err
	}
	var fault error // It counts only once the head has shown that the store is not of a later version.
	for _, e := range all {
		switch t, key, ok := p.parseEntryKey(e.Key); {
		case e.Key == p.headKey():
			c.stored = bytes.Clone(e.Value)
		case !ok || t == kv.Chunks && len(e.Value) != stubSize:
			fault = fmt.Errorf("%w: it has an entry that belongs nowhere", kv.ErrDamaged)
		case fault == nil:
			if fault = checksum.Check(key, e.Value); fault == nil {
				c.set(t, key, e.Value)
			}
		}
	}
	want, err := decodeHead(c.stored)
	switch c.head.commits = want.commits; {
	case err != nil:
		return c, err
	case fault == nil && c.head != want:
		return c, storage.ErrTally
	}
	return c, fault
}

func (c *contents) entriesSize() (size int64) {
	for t := range kv.NumTables {
		for key, entry := range c.tables[t] {
			size += int64(len(key) + sizeOf(t, entry))
		}
	}
	return size
}
