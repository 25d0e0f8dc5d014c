package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// A commit in bbolt takes two flushes and about ten scattered pages. So small commits
// go to a second file, the tail, in one write and one flush, and are folded into bbolt
// many at a time. A record of the tail is
//
//	CRC-32C of the rest | length of the writes | generation | writes
//
// padded to whole blocks, so that a torn write cannot reach an earlier record. Each fold
// draws a new generation and stores it in bbolt, which voids all records at once. The
// file is then overwritten from its start, which costs the file system no allocation.
const (
	tailName  = "vault.tail"
	tailBlock = 4 << 10
	tailLimit = 1 << 20
	// A tail of this size is worth folding while nothing waits.
	tailCrowded = tailLimit / 4
	// Larger commits go straight to bbolt.
	recordLimit = 64 << 10
	// tailStart holds the commits of a short round of sync.
	tailStart = 6 * tailBlock

	generationSize = 8
	lengthAt       = checksum.Size
	generationAt   = lengthAt + 4
	writesAt       = generationAt + generationSize
)

// A generation is a number a random step past the one before. One within reach past another is taken to
// descend from it. Earlier releases drew all 64 bits, and one of theirs is within reach once in 2^32 times.
const generationStep, generationReach = 1 << 18, 1 << 32

func generationAfter(last []byte) []byte {
	next := rand.Uint64()
	if len(last) == generationSize {
		next = binary.BigEndian.Uint64(last) + 1 + next%generationStep
	}
	return binary.BigEndian.AppendUint64(nil, next)
}

func descends(later, earlier []byte) bool {
	return len(earlier) == generationSize && binary.BigEndian.Uint64(later)-binary.BigEndian.Uint64(earlier)-1 < generationReach
}

type cell struct {
	table kv.Table
	key   string
}

// header is the start of a record, up to its writes.
type header [writesAt]byte

func (h header) length() uint32 { return binary.BigEndian.Uint32(h[lengthAt:]) }

// size is that of the whole record, without its padding.
func (h header) size() int { return writesAt + int(h.length()) }

// tail is the commits that bbolt does not hold yet.
type tail struct {
	generation []byte // nil in a store that has never been folded into
	file       *os.File
	coming     chan *os.File // from prepare; nil if it failed
	end        int
	lastHeader header // of the record that ends at end
	// doubt says that a write or a flush has failed, so that the disk may not hold what the
	// files show. Only a fold ends that.
	doubt  bool
	last   bool // the next commit goes to bbolt
	ahead  bool // the file was found to be of a later generation
	signed int  // where bbolt's file says that this generation's records end
	broken bool // a record before that end is there, and is not intact
	buffer []byte
	// inherited is the records that load has found, until secure has written them again.
	inherited []byte
	values    map[cell][]byte // nil for a deletion
}

func wholeBlocks(n int) int { return (n + tailBlock - 1) / tailBlock * tailBlock }

// scratch returns bytes that are good until its next call. A commit that allocates less meets fewer garbage collections.
func (t *tail) scratch(size int) []byte {
	t.buffer = slices.Grow(t.buffer[:0], size)
	return t.buffer[:size]
}

func (t *tail) take(writes []kv.Write, record []byte) {
	if t.values == nil {
		t.values = map[cell][]byte{}
	}
	for _, w := range writes {
		t.values[cell{w.Table, string(w.Key)}] = w.Value
	}
	t.end += wholeBlocks(len(record))
	t.lastHeader, t.ahead = header(record), false
}

func (t *tail) restart(generation []byte) {
	*t = tail{generation: generation, file: t.file, coming: t.coming}
}

// intact returns the record at the start of data without its padding, or nil.
func intact(data []byte) []byte {
	if len(data) < writesAt {
		return nil
	}
	h := header(data)
	if h.length() > recordLimit || h.size() > len(data) {
		return nil
	}
	record := data[:h.size()]
	if checksum.Of(nil, record[lengthAt:]) != binary.BigEndian.Uint32(record) {
		return nil
	}
	return record
}

// recordAt returns the record at an offset of the file, if one of this generation is intact there.
func (t *tail) recordAt(file *os.File, at int) ([]byte, error) {
	var h header
	_, err := file.ReadAt(h[:], int64(at))
	if err == nil && bytes.Equal(h[generationAt:], t.generation) && h.length() <= recordLimit {
		data := make([]byte, h.size())
		if _, err = file.ReadAt(data, int64(at)); err == nil {
			return intact(data), nil
		}
	}
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	return nil, err
}

// replay takes in a file's records. Only the last can have been torn by a crash.
func (t *tail) replay(data []byte) error {
	for at := 0; at < len(data); at += tailBlock {
		record := intact(data[at:])
		if record == nil {
			continue
		}
		if generation := record[generationAt:writesAt]; !bytes.Equal(generation, t.generation) {
			t.ahead = at == 0 && descends(generation, t.generation)
			break
		}
		var writes []kv.Write
		if at != t.end || format.DecodeStored(record[writesAt:], &writes) != nil {
			return fmt.Errorf("%w: a recent change in %s cannot be read", kv.ErrDamaged, tailName)
		}
		t.take(writes, record)
		at = t.end - tailBlock
	}
	return nil
}

func (t *tail) load(f *Folder, db *os.File) error {
	if err := t.readSign(db); err != nil {
		return err
	}
	data, err := os.ReadFile(f.path(tailName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	err = t.replay(data)
	t.inherited = data[:min(t.end, len(data))]
	t.broken = t.end < t.signed && t.resembles(data[len(t.inherited):])
	return err
}

// record encodes writes, or returns nil if they should go to bbolt.
func (t *tail) record(writes []kv.Write) []byte {
	size := 0
	for _, w := range writes {
		const overhead = 16
		size += overhead + len(w.Key) + len(w.Value)
	}
	if t.generation == nil || t.last || t.doubt || t.behind() || size > recordLimit-writesAt || t.end+wholeBlocks(writesAt+size) > tailLimit {
		return nil
	}
	data := format.Encode(writes)
	record := t.scratch(wholeBlocks(writesAt + len(data)))
	clear(record)
	binary.BigEndian.PutUint32(record[lengthAt:], uint32(len(data)))
	copy(record[generationAt:], t.generation)
	copy(record[writesAt:], data)
	binary.BigEndian.PutUint32(record, checksum.Of(nil, record[lengthAt:writesAt+len(data)]))
	return record
}

// append reports whether it has made the writes durable, and whether the next Open may find them.
func (t *tail) append(f *Folder, writes []kv.Write) (durable, visible bool) {
	record := t.record(writes)
	if record == nil {
		return false, false
	}
	if t.write(f, record) == nil {
		t.take(writes, record)
		return true, true
	}
	if t.doubt = true; t.file == nil {
		return false, false
	}
	found, err := t.recordAt(t.file, t.end)
	return false, found != nil || err != nil
}

// openTail opens the file for writing, under a durable name.
func openTail(f *Folder) (*os.File, error) {
	file, err := os.OpenFile(f.path(tailName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := f.flushNames(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// prepare opens the file in the background, and gives an empty one its first blocks. Zeros are no record.
func (t *tail) prepare(f *Folder) {
	if t.file != nil || t.coming != nil {
		return
	}
	coming := make(chan *os.File, 1)
	t.coming = coming
	go func() {
		defer close(coming)
		file, err := openTail(f)
		if err != nil {
			return // The first commit tries again.
		}
		if info, err := file.Stat(); err == nil && info.Size() == 0 {
			if _, err := file.Write(make([]byte, tailStart)); err != nil || f.flush(file) != nil {
				_ = file.Close()
				return
			}
		}
		coming <- file
	}()
}

func (t *tail) awaitFile() {
	if t.coming != nil {
		t.file, t.coming = <-t.coming, nil
	}
}

func (t *tail) write(f *Folder, record []byte) (err error) {
	if t.awaitFile(); t.file == nil {
		if t.file, err = openTail(f); err != nil {
			return err
		}
	}
	if _, err := t.file.WriteAt(record, int64(t.end)); err != nil {
		return err
	}
	return f.flush(t.file)
}

// remove deletes the file, whose records must be void.
func (t *tail) remove(f *Folder) error {
	t.close()
	return f.discard(tailName)
}

func (t *tail) close() {
	if t.awaitFile(); t.file != nil {
		_ = t.file.Close() // Every write has been flushed.
		t.file = nil
	}
}
