package record

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"
)

// A tag starts each event. The values are part of the format.
type tag uint8

const (
	tagEnd tag = iota + 1
	tagRun
	tagDevice
	tagServer
	tagPresence
	tagFault
	tagHealed
	tagMachineFault
	tagLie
	tagDeed
	tagLinks
	tagTraffic
	tagUsage
	tagExit
	tagOpened
	tagJoining
	tagJoined
	tagRemoval
	tagCommit
	tagSizes
	tagEdit
	tagSynced
	tagCurrent
	tagFinding
	tagRejected
	tagFinal
	tagSilence
	tagOverdue
	tagComplaint
	tagClock
	tagConnected
	tagPublished
	tagArrived
	tagWithdrawn
)

func blank[T any, P interface {
	*T
	Body
}]() Body {
	return P(new(T))
}

var blanks = [...]func() Body{
	tagRun: blank[Run], tagDevice: blank[Device], tagServer: blank[Server], tagPresence: blank[Presence],
	tagFault: blank[Fault], tagHealed: blank[Healed], tagMachineFault: blank[MachineFault], tagLie: blank[Lie],
	tagDeed: blank[Deed], tagLinks: blank[Links], tagTraffic: blank[Traffic], tagUsage: blank[Usage],
	tagExit: blank[Exit], tagOpened: blank[Opened], tagJoining: blank[Joining], tagJoined: blank[Joined],
	tagRemoval: blank[Removal], tagCommit: blank[Commit], tagSizes: blank[Sizes], tagEdit: blank[Edit],
	tagSynced: blank[Synced], tagCurrent: blank[Current], tagFinding: blank[Finding],
	tagRejected: blank[Rejected], tagFinal: blank[Final], tagSilence: blank[Silence], tagOverdue: blank[Overdue],
	tagComplaint: blank[Complaint], tagClock: blank[Clock], tagConnected: blank[Connected], tagPublished: blank[Published],
	tagArrived: blank[Arrived], tagWithdrawn: blank[Withdrawn],
}

var errDamaged = errors.New("damaged event")

// A codec runs in either direction, so that each event's layout is written once.
// Writing never changes the event. It keeps events small by naming each hash,
// text and node in full only once, and by giving lists as changes to the last.
type codec struct {
	reading bool
	buf     []byte
	err     error

	now    time.Duration
	nodes  table[Node]
	hashes table[Hash]
	refs   table[Ref]
	texts  table[string]
	recent map[Node]*recent
	last   *recent // of the current event's node
}

// recent is what one node's next event is likely to repeat.
type recent struct {
	keys     table[Hash]
	frontier []Ref
	want     []Node
}

func (c *codec) event(e *Event) {
	scaled(c, &e.At, c.now, Tick)
	c.now = e.At
	c.node(&e.Node)
	if c.last = c.recent[e.Node]; c.last == nil {
		c.last = &recent{}
		c.recent[e.Node] = c.last
	}
	e.Body.code(c)
}

func (c *codec) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.buf = nil
}

// uint writes v, or reads a number.
func (c *codec) uint(v uint64) uint64 {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, v)
		return v
	}
	v, n := binary.Uvarint(c.buf)
	switch {
	case n == 0:
		c.fail(io.ErrUnexpectedEOF)
	case n < 0:
		c.fail(errDamaged)
	default:
		c.buf = c.buf[n:]
	}
	return v
}

// count is uint for a length or an index; a reader refuses one past limit.
func (c *codec) count(n, limit int, otherwise error) int {
	v := c.uint(uint64(n))
	if c.reading && v > uint64(limit) {
		c.fail(otherwise)
		return 0
	}
	return int(v)
}

// length counts items of at least a byte each, so the input bounds what is allocated.
func (c *codec) length(n int) int { return c.count(n, len(c.buf), io.ErrUnexpectedEOF) }

func (c *codec) bytes(b []byte) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, b...)
	case len(b) > len(c.buf):
		c.fail(io.ErrUnexpectedEOF)
	default:
		c.buf = c.buf[copy(b, c.buf):]
	}
}

// scaled codes a number as its signed distance from base, in whole units.
func scaled[T ~int | ~int32 | ~int64 | ~uint8 | ~uint64](c *codec, v *T, base, unit T) {
	d := int64(*v/unit - base/unit)
	u := c.uint(uint64(d<<1 ^ d>>63))
	if c.reading {
		*v = (T(u>>1^-(u&1)) + base/unit) * unit
	}
}

func (c *codec) int(vs ...*int) {
	for _, v := range vs {
		scaled(c, v, 0, 1)
	}
}

func (c *codec) duration(vs ...*time.Duration) {
	for _, v := range vs {
		scaled(c, v, 0, Tick)
	}
}

func (c *codec) flags(vs ...*bool) {
	var bits uint64
	for i, v := range vs {
		if *v {
			bits |= 1 << i
		}
	}
	if bits = c.uint(bits); c.reading {
		for i, v := range vs {
			*v = bits>>i&1 == 1
		}
	}
}

// A table numbers the values seen so far.
type table[T comparable] struct {
	values []T
	index  map[T]int
}

// code gives v's place counted from the newest entry, or 0 and then v in full.
func (t *table[T]) code(c *codec, v *T, full func()) {
	back := 0
	if i, ok := t.index[*v]; ok {
		back = len(t.values) - i
	}
	if back = c.count(back, len(t.values), errDamaged); back > 0 {
		if c.reading {
			*v = t.values[len(t.values)-back]
		}
		return
	}
	full()
	if !c.reading {
		if t.index == nil {
			t.index = map[T]int{}
		}
		t.index[*v] = len(t.values)
	}
	t.values = append(t.values, *v)
}

func (c *codec) node(n *Node) { c.nodes.code(c, n, func() { scaled(c, n, 0, 1) }) }
func (c *codec) hash(h *Hash) { c.hashes.code(c, h, func() { c.bytes(h[:]) }) }

// key codes a hash of which each node uses only a few, such as its peers' IDs.
func (c *codec) key(h *Hash) { c.last.keys.code(c, h, func() { c.hash(h) }) }

func (c *codec) ref(r *Ref) {
	c.refs.code(c, r, func() {
		c.key(&r.Author)
		scaled(c, &r.Seq, 0, 1)
		c.hash(&r.Hash)
	})
}

func (c *codec) text(s *string) {
	c.texts.code(c, s, func() {
		b := make([]byte, c.length(len(*s)))
		copy(b, *s)
		if c.bytes(b); c.reading {
			*s = string(b)
		}
	})
}

func (c *codec) frontier(f *[]Ref) {
	changes(c, f, c.last.frontier, c.ref)
	if c.reading {
		c.last.frontier = *f
	} else {
		c.last.frontier = slices.Clone(*f)
	}
}

func list[T any](c *codec, s *[]T, item func(*T)) {
	n := c.length(len(*s))
	if c.reading && n > 0 {
		*s = make([]T, n)
	}
	for i := 0; i < n && c.err == nil; i++ {
		item(&(*s)[i])
	}
}

// maxBase is how many of the old list's items a new list can reuse.
const maxBase = 64

// changes codes a list as 0 if it equals old, and otherwise as its length, a
// mask of the places where it agrees with old, and the other items.
func changes[T comparable](c *codec, s *[]T, old []T, item func(*T)) {
	n := len(*s) + 1
	if slices.Equal(*s, old) {
		n = 0
	}
	if n = c.count(n, len(c.buf)+maxBase, io.ErrUnexpectedEOF) - 1; n <= 0 {
		if c.reading && n < 0 && len(old) > 0 {
			*s = old[:len(old):len(old)]
		}
		return
	}
	if c.reading {
		*s = make([]T, n)
	}
	shared := min(n, len(old), maxBase)
	var same uint64
	for i := range shared {
		if (*s)[i] == old[i] {
			same |= 1 << i
		}
	}
	same = c.uint(same)
	for i := 0; i < n && c.err == nil; i++ {
		if i >= shared || same>>i&1 == 0 {
			item(&(*s)[i])
		} else if c.reading {
			(*s)[i] = old[i]
		}
	}
}
