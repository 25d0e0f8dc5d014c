package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"slices"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// A damaged file is read without its tree, any page of which may be what is damaged. The carver looks at every place
// where a leaf or one of its elements could lie, and takes the entries whose checksums hold. A checksum does not name
// its table, so the caller tells that from the contents.

const (
	// notesTable stands for the bucket "version".
	notesTable = kv.NumTables
	// longestKey is more than any table's.
	longestKey = 64
	// carveWindow is how much is searched at a time. It is a multiple of any page's size.
	carveWindow = largestPageSize
)

// remnant is an entry that the carver has found.
type remnant struct {
	cell
	// stored is the value with its checksum. That of an intact chunk stays in the file.
	stored extent
	mended bool
	// inUse says that its page is known not to be free. Any other may have been replaced or deleted since.
	inUse bool
}

// slot is an element of a leaf: where its entry lies, from the slot's own start, and how long the key and the value are.
type slot [elementSize]byte

func (s slot) word(n int) int64 { return int64(native.Uint32(s[4*n:])) }

// fits reports whether the entry could be one of a table's, and lies within some room.
func (s slot) fits(room int64) bool {
	at, key, value := s.word(1), s.word(2), s.word(3)
	return key > 0 && key <= longestKey && at >= elementSize && value >= checksum.Size && at+key+value <= room
}

// variants yields the slots that differ in one byte of a position or a length.
func (s slot) variants() iter.Seq[slot] {
	return func(yield func(slot) bool) {
		for i := 4; i < elementSize; i++ {
			for other := s; ; {
				if other[i]++; other == s {
					break
				} else if !yield(other) {
					return
				}
			}
		}
	}
}

type carver struct {
	file           *os.File
	readable       *patchyFile
	tableOf        storage.TableOf
	size, pageSize int64
	inUse          []bool // for each page; nil if the list of free pages is lost too
	err            error

	found []remnant
	// taken has the starts and ends of what has been found. A peer chooses some values, which could imitate entries.
	taken map[int64]int64
	// apart has the pages that look like those of a value in a bucket of its own, and names the buckets that point to each page.
	apart []int64
	names map[int64][][]byte
}

// carve returns all the entries that a file has, or has had.
func (f *Folder) carve(file *os.File, tableOf storage.TableOf) (found []remnant, badBlocks bool, err error) {
	readable, err := f.patchy(file)
	if err != nil {
		return nil, false, err
	}
	c := &carver{file: file, readable: readable, tableOf: tableOf, size: readable.size, pageSize: int64(os.Getpagesize()), taken: map[int64]int64{}, names: map[int64][][]byte{}}
	if m, err := latestMeta(file); err == nil {
		c.pageSize = int64(m.PageSize)
		c.readFreeList(m)
	}
	for at := int64(0); at < c.size && c.err == nil; {
		start := at - at%carveWindow
		window := c.read(start, carveWindow+pageHeaderSize+elementSize+1)
		for end := min(start+carveWindow, c.size); at < end; {
			at = c.lookAt(at, window[at-start:])
		}
	}
	c.findApart()
	return c.found, len(readable.bad) > 0, errors.Join(c.err, readable.confirm())
}

// read returns as much of some bytes as the file has.
func (c *carver) read(at, size int64) []byte {
	data := make([]byte, max(min(size, c.size-at), 0))
	if _, err := c.readable.ReadAt(data, at); err != nil && !errors.Is(err, io.EOF) {
		c.err = err
	}
	return data
}

func (c *carver) readFreeList(m meta) {
	walk, err := newPageWalk(c.file, m)
	if err != nil {
		return
	}
	_, free, err := walk.freePages()
	if err != nil {
		return
	}
	c.inUse = slices.Repeat([]bool{true}, len(walk.used))
	for _, id := range free {
		if id < uint64(len(c.inUse)) {
			c.inUse[id] = false
		}
	}
}

func (c *carver) isInUse(at int64) bool {
	return at/c.pageSize < int64(len(c.inUse)) && c.inUse[at/c.pageSize]
}

// worthMending leaves out the free pages, many of which are partly overwritten.
func (c *carver) worthMending(at int64) bool { return c.inUse == nil || c.isInUse(at) }

// lookAt takes what begins at an offset, and returns the next one to look at.
func (c *carver) lookAt(at int64, data []byte) int64 {
	if end, ok := c.taken[at]; ok {
		return end
	} else if len(data) <= pageHeaderSize+elementSize {
		return at + 1
	}
	id, kind, count, further := native.Uint64(data), native.Uint16(data[8:]), int64(native.Uint16(data[10:])), int64(native.Uint32(data[12:]))
	isPage, first := at%c.pageSize == 0, slot(data[pageHeaderSize:])
	isLeaf := kind == leafPage && count > 0 && (isPage && id == uint64(at/c.pageSize) || id == 0 && further == 0 && count*elementSize < c.pageSize)
	switch {
	case isPage && (first.word(1) == elementSize && first.word(2) == 1 && first.word(3) >= apartSize || isLeaf && count == 1 && further*c.pageSize >= apartSize):
		c.apart = append(c.apart, at)
		if c.isInUse(at) && first.word(2) == 1 {
			return at + max(min(further*c.pageSize, first.word(3)), 1)
		}
		c.takeLeaf(at, 1, further) // Its key may be a table's after all.
	case isLeaf:
		c.takeLeaf(at, count, further)
	case slot(data).word(0) == 0 && slot(data).fits(min(c.size-at, carveWindow)):
		s := slot(data)
		if _, known := c.taken[at+s.word(1)]; !known && s.word(3) < apartSize+checksum.Size {
			c.take(at+s.word(1), c.read(at+s.word(1), s.word(2)+s.word(3)), s.word(2), false)
		}
	}
	return at + 1
}

// takeLeaf takes the entries of a leaf whose header is intact.
func (c *carver) takeLeaf(at, count, further int64) {
	page := c.read(at, min((further+1)*c.pageSize, carveWindow))
	for from := int64(pageHeaderSize); count > 0 && from+elementSize <= int64(len(page)); from, count = from+elementSize, count-1 {
		rest := page[from:]
		if s := slot(rest); s.word(0) == bucketFlag && s.word(3) == bucketHeaderSize && s.fits(int64(len(rest))) {
			root := int64(native.Uint64(rest[s.word(1)+s.word(2):])) * c.pageSize
			c.names[root] = append(c.names[root], bytes.Clone(rest[s.word(1):][:s.word(2)]))
		}
		c.takeSlot(at+from, rest)
	}
}

// takeSlot takes the entry of the slot with which some bytes begin, although one byte of either may be wrong.
func (c *carver) takeSlot(at int64, data []byte) (found bool) {
	s, room := slot(data), int64(len(data))
	entryOf := func(s slot) []byte { return data[s.word(1):][:s.word(2)+s.word(3)] }
	if found = s.fits(room) && c.take(at+s.word(1), entryOf(s), s.word(2), false); found || !c.worthMending(at+longestKey) {
		return found
	}
	// A value that is not CBOR may begin with a letter, so that is allowed if nothing else will do.
	for letters := int64(1); letters <= 2 && !found; letters++ {
		for other := range s.variants() {
			if other.fits(room) && !isName(entryOf(other)[:other.word(2)+letters]) {
				found = c.take(at+other.word(1), entryOf(other), other.word(2), false) || found
			}
		}
	}
	// What a variant leads to may be a neighbour of the same size.
	return s.fits(room) && slices.ContainsFunc(checksum.Mendings(entryOf(s)), func(entry []byte) bool { return c.take(at+s.word(1), entry, s.word(2), true) }) || found
}

// isName helps to catch a key that is cut short. The checksum does not show where a key ends.
func isName(text []byte) bool {
	return !bytes.ContainsFunc(text, func(r rune) bool { return r != ' ' && (r < 'a' || r > 'z') })
}

// take notes a key, value and checksum, if they are an entry.
func (c *carver) take(at int64, entry []byte, keySize int64, mended bool) bool {
	key, stored := entry[:keySize], entry[keySize:]
	if checksum.Check(key, stored) != nil {
		return false
	}
	t, known := notesTable, bytes.Equal(key, generationKey) || bytes.Equal(key, tallyKey)
	if !known {
		if t, known = c.tableOf(key, stored[:len(stored)-checksum.Size]); !known {
			return false
		}
	}
	r := remnant{cell{t, string(key)}, extent{at: at + keySize, size: int64(len(stored))}, mended, c.isInUse(at + keySize)}
	if t != kv.Chunks || mended {
		r.stored.start = bytes.Clone(stored)
	}
	c.found, c.taken[at] = append(c.found, r), at+int64(len(entry))
	return true
}

// findApart takes the values that have a bucket to themselves. Their keys are the names of those, in other pages.
func (c *carver) findApart() {
	keys := c.likelyKeys()
	for _, at := range c.apart {
		const valueAt = pageHeaderSize + elementSize + 1
		head := c.read(at, valueAt)
		size := slot(head[pageHeaderSize:]).word(3)
		rest := c.read(at+valueAt, min(max(size, (int64(native.Uint32(head[12:]))+1)*c.pageSize), carveWindow))
		var names [][]byte
		if size >= checksum.Size && size <= int64(len(rest)) {
			hash := sha256.Sum256(rest[:size-checksum.Size])
			names = [][]byte{hash[:]}
			if checksum.Check(hash[:], rest[:size]) != nil {
				sum := checksum.OfKey(rest[:size])
				names = slices.Concat(keys[sum], endingsWith(sum, rest[:size-checksum.Size]))
			}
		}
		for _, name := range slices.Concat(names, c.names[at]) {
			// It is laid out as if the key were beside it.
			s := native.AppendUint32(native.AppendUint32(native.AppendUint32(make([]byte, 4), elementSize), uint32(len(name))), uint32(size))
			if c.takeSlot(at+valueAt-int64(len(s)+len(name)), slices.Concat(s, name, rest)) {
				break
			}
		}
	}
}

// endingsWith returns the key with a checksum, if a value ends in it, as a small chunk's spare does.
func endingsWith(sum uint32, value []byte) (keys [][]byte) {
	for key := value[max(len(value)-longestKey, 0):]; len(key) > 0; key = key[1:] {
		if checksum.Of(key, nil) == sum {
			keys = append(keys, key)
		}
	}
	return keys
}

// likelyKeys returns, by their checksums, the keys that a value may have if its bucket is lost.
func (c *carver) likelyKeys() map[uint32][][]byte {
	keys := map[uint32][][]byte{}
	note := func(key []byte) { keys[checksum.Of(key, nil)] = [][]byte{key} }
	for _, names := range c.names {
		for _, name := range names {
			note(name)
		}
	}
	for _, r := range c.found {
		key := []byte(r.key)
		if note(key); len(key) == len(kv.PosKey(0)) { // Positions are given out in turn.
			note(kv.PosKey(binary.BigEndian.Uint64(key) - 1))
			note(kv.PosKey(binary.BigEndian.Uint64(key) + 1))
		}
	}
	return keys
}
