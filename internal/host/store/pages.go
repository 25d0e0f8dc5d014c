package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"os"
	"slices"

	"keystead.example/keystead/internal/vault/kv"
)

// bbolt has a checksum only on its meta pages, and trusts the rest. After one flipped bit it can skip entries,
// write over a page in use, or fill the memory. Its own Tx.Check trusts the same fields, and panics in a goroutine
// that nobody can guard. So this file reads version 2 of its format, and holds each page to what bbolt writes.

// native is the order of bbolt's numbers.
var native = binary.NativeEndian

const (
	boltMagic, boltVersion = 0xed0cdaed, 2
	// A page starts with its number, kind, count of elements and count of further pages.
	pageHeaderSize, elementSize = 16, 16
	// A bucket is its root page, or 0 if one follows inline, and a counter.
	bucketHeaderSize                   = 16
	branchPage, leafPage, freeListPage = 0x01, 0x02, 0x10
	bucketFlag                         = 0x01
	// A free list with this count has its true one in its first element.
	longFreeList = 0xffff
	// noFreeList in a meta page has bbolt work the list out from the tree.
	noFreeList = math.MaxUint64
	// maxTreeDepth is far more than a file of any size needs.
	maxTreeDepth = 64
)

// meta is the contents of a meta page.
type meta struct {
	Magic, Version, PageSize, Flags                     uint32
	Root, Sequence, FreeList, Pages, Transaction, Check uint64
}

func (m meta) encode() []byte {
	data, _ := binary.Append(nil, native, &m) // It has a fixed size.
	sum := fnv.New64a()
	sum.Write(data[:metaSize-8])
	return native.AppendUint64(data[:metaSize-8], sum.Sum64())
}

// metaOf returns the meta page at an offset, or a zero one if none is intact there.
func metaOf(file *os.File, at int64) (m meta, err error) {
	data := make([]byte, metaSize)
	if _, err := file.ReadAt(data, at+metaAt); errors.Is(err, io.EOF) {
		return meta{}, nil
	} else if err != nil {
		return meta{}, err
	}
	_, _ = binary.Decode(data, native, &m)
	if m.Magic != boltMagic || m.Version != boltVersion || m.PageSize < leastPageSize || !bytes.Equal(data, m.encode()) {
		return meta{}, nil
	}
	return m, nil
}

const leastPageSize, largestPageSize = 1 << 10, 16 << 20

// latestMeta chooses as bbolt does: the later of the two, unless only one is intact.
func latestMeta(file *os.File) (meta, error) {
	first, err := metaOf(file, 0)
	var second meta
	if first.PageSize != 0 {
		second, err = metaOf(file, int64(first.PageSize))
	}
	for at := int64(leastPageSize); first.PageSize+second.PageSize == 0 && err == nil; at *= 2 {
		if at > largestPageSize {
			return meta{}, fmt.Errorf("%w: it does not start as a store does", kv.ErrDamaged)
		}
		second, err = metaOf(file, at)
	}
	if first.PageSize == 0 || second.Transaction > first.Transaction {
		return second, err
	}
	return first, err
}

// extent is some bytes of the file, of which the first may be in memory.
type extent struct {
	at, size int64
	start    []byte
}

func (e extent) part(from, size int64) extent {
	have := int64(len(e.start))
	return extent{e.at + from, size, e.start[min(from, have):min(from+size, have)]}
}

// pageWalk visits every page that a meta page leads to.
type pageWalk struct {
	file *os.File
	meta meta
	used []bool // for each page that the file has
	// visit is given each value and the buckets above it. It may keep none of them.
	visit func(buckets [][]byte, key []byte, value extent) error
	// enter is asked whether to walk each bucket that is in no other.
	enter func(bucket []byte) bool
	// buffers has a page for each level of the walk.
	buffers [maxTreeDepth][]byte
}

func newPageWalk(file *os.File, m meta) (*pageWalk, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &pageWalk{file: file, meta: m, used: make([]bool, min(m.Pages, uint64(info.Size())/uint64(m.PageSize)))}, nil
}

func badPage(e extent, fault string) error {
	return fmt.Errorf("%w: the page at byte %d %s", kv.ErrDamaged, e.at, fault)
}

func (w *pageWalk) read(e extent) ([]byte, error) {
	if int64(len(e.start)) == e.size {
		return e.start, nil
	}
	data := make([]byte, e.size)
	return data, w.fill(data, e.at)
}

func (w *pageWalk) fill(data []byte, at int64) error {
	_, err := w.file.ReadAt(data, at)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: it is cut short", kv.ErrDamaged)
	}
	return err
}

// claim reads the start of a page, and marks all of it as used.
func (w *pageWalk) claim(id uint64, depth int) (extent, error) {
	size, pages := int64(w.meta.PageSize), uint64(len(w.used))
	if id < 2 || id >= pages || depth >= maxTreeDepth {
		return extent{}, fmt.Errorf("%w: it is cut short, or names a page that it cannot have", kv.ErrDamaged)
	}
	if w.buffers[depth] == nil {
		w.buffers[depth] = make([]byte, size)
	}
	page := extent{at: int64(id) * size, start: w.buffers[depth]}
	if err := w.fill(page.start, page.at); err != nil {
		return page, err
	}
	count := 1 + uint64(native.Uint32(page.start[12:]))
	if native.Uint64(page.start) != id || count > pages-id {
		return page, badPage(page, "has a wrong number or length")
	}
	for p := id; p < id+count; p++ {
		if w.used[p] {
			return page, badPage(page, "is used twice")
		}
		w.used[p] = true
	}
	page.size = int64(count) * size
	return page, nil
}

// place is where a page hangs in the tree.
type place struct {
	buckets [][]byte
	depth   int
	// first is the key under which its parent has it, and nil for a bucket's root. All its keys are less than limit, if there is one.
	first, limit []byte
}

// tree walks a page and all below it.
func (w *pageWalk) tree(id uint64, p place) error {
	page, err := w.claim(id, p.depth)
	if err != nil {
		return err
	}
	return w.node(page, p)
}

// element is a key, and the value or the page that goes with it.
type element struct {
	key      []byte
	value    extent
	isBucket bool
	child    uint64
}

func (w *pageWalk) node(page extent, p place) error {
	elements, branch, err := w.elements(page)
	if err != nil {
		return err
	}
	if p.first != nil && (elements == nil || !bytes.Equal(elements[0].key, p.first)) {
		return badPage(page, "is not the one that its parent names")
	}
	for i, e := range elements {
		limit := p.limit
		if i+1 < len(elements) {
			limit = elements[i+1].key
		}
		switch {
		case limit != nil && bytes.Compare(e.key, limit) >= 0:
			err = badPage(page, "has keys out of order")
		case branch:
			err = w.tree(e.child, place{p.buckets, p.depth + 1, e.key, limit})
		case e.isBucket && p.buckets == nil && !w.enter(e.key):
		case e.isBucket:
			err = w.bucket(e.value, place{buckets: append(p.buckets, e.key), depth: p.depth + 1})
		default:
			err = w.visit(p.buckets, e.key, e.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// elements relies on bbolt's leaving no gaps: the first key follows the last element, and each other key
// the value before it. So a wrong count, position or length shows.
func (w *pageWalk) elements(page extent) (all []element, branch bool, err error) {
	header, err := w.read(page.part(0, pageHeaderSize))
	if err != nil {
		return nil, false, err
	}
	kind, count := native.Uint16(header[8:]), int64(native.Uint16(header[10:]))
	next := pageHeaderSize + count*elementSize
	if branch = kind == branchPage; kind != leafPage && (!branch || count == 0) || next > page.size {
		return nil, false, badPage(page, "has a wrong kind or count")
	}
	// With a count of zero, the place of the first element must be blank.
	table, err := w.read(page.part(pageHeaderSize, min(max(count, 1)*elementSize, page.size-pageHeaderSize)))
	if err != nil {
		return nil, false, err
	}
	if count == 0 && len(bytes.Trim(table, "\x00")) > 0 {
		return nil, false, badPage(page, "has entries that it does not count")
	}
	for i := range count {
		raw := table[i*elementSize:]
		word := func(n int) int64 { return int64(native.Uint32(raw[4*n:])) }
		flags, at, keySize, valueSize := word(0), word(1), word(2), word(3)
		if branch {
			flags, at, keySize, valueSize = 0, word(0), word(1), 0
		}
		if pageHeaderSize+i*elementSize+at != next || keySize == 0 || next+keySize+valueSize > page.size || flags > bucketFlag {
			return nil, false, badPage(page, "has an entry out of place")
		}
		key, err := w.read(page.part(next, keySize))
		if err != nil {
			return nil, false, err
		}
		all = append(all, element{key, page.part(next+keySize, valueSize), flags == bucketFlag, native.Uint64(raw[8:])})
		next += keySize + valueSize
	}
	return all, branch, nil
}

func (w *pageWalk) bucket(value extent, p place) error {
	if value.size < bucketHeaderSize || p.depth >= maxTreeDepth {
		return badPage(value, "has a bucket that is cut short")
	}
	header, err := w.read(value.part(0, bucketHeaderSize))
	if err != nil {
		return err
	}
	switch root, inline := native.Uint64(header), value.part(bucketHeaderSize, value.size-bucketHeaderSize); {
	case root != 0 && inline.size == 0:
		return w.tree(root, p)
	case root == 0 && inline.size >= pageHeaderSize:
		// bbolt would free the page that an inline one calls itself.
		if id, err := w.read(inline.part(0, 8)); err != nil {
			return err
		} else if native.Uint64(id) == 0 {
			return w.node(inline, p)
		}
	}
	return badPage(value, "has a bucket with a wrong root")
}

// freeList checks, after the tree, that each page is either free or in use. bbolt would write over one that
// is both, and one that is neither may be a branch that the tree has lost.
func (w *pageWalk) freeList() error {
	if w.meta.FreeList == noFreeList {
		return nil
	}
	page, free, err := w.freePages()
	if err != nil {
		return err
	}
	unused := w.meta.Pages - 2
	for _, used := range w.used {
		if used {
			unused--
		}
	}
	if uint64(len(free)) != unused {
		return badPage(page, "does not list the pages that the tree leaves free")
	}
	last := uint64(1)
	for _, id := range free {
		if id <= last || id >= w.meta.Pages || id < uint64(len(w.used)) && w.used[id] {
			return badPage(page, "calls a page free that is not")
		}
		last = id
	}
	return nil
}

// freePages reads the list of free pages.
func (w *pageWalk) freePages() (page extent, free []uint64, err error) {
	page, err = w.claim(w.meta.FreeList, 0)
	if err != nil {
		return page, nil, err
	}
	count, from := uint64(native.Uint16(page.start[10:])), int64(pageHeaderSize)
	if count == longFreeList {
		count, from = native.Uint64(page.start[from:]), from+8
	}
	if native.Uint16(page.start[8:]) != freeListPage || count > uint64(page.size-from)/8 {
		return page, nil, badPage(page, "is no list of free pages")
	}
	ids, err := w.read(page.part(from, int64(count)*8))
	for id := range slices.Chunk(ids, 8) {
		free = append(free, native.Uint64(id))
	}
	return page, free, err
}

// abandonFreeList has bbolt make a new list when it next opens the file. The tree stays as it is, whichever of the writes lasts.
func abandonFreeList(file *os.File, m meta) error {
	m.FreeList = noFreeList
	for page := range int64(2) {
		if _, err := file.WriteAt(m.encode(), page*int64(m.PageSize)+metaAt); err != nil {
			return err
		}
		if err := syncData(file); err != nil {
			return err
		}
	}
	return nil
}
