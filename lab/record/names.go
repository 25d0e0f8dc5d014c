// Package record is the lab's account of a run: what each device was told,
// stored and showed, and what was done to it. It imports nothing of the product.
//
// Every process writes its own file, and a new one after a restart. Files may
// be read in any order, and may be missing or cut short. Times are offsets from
// the run's agreed start on a monotonic clock; set-up happens before zero.
package record

import (
	"crypto/sha256"
	"fmt"
	"time"
)

// Node names a device or a server across all shares. A wiped device that pairs
// again keeps its Node; a device added by pair_device gets a new one.
type Node int32

// Nobody is the Node of events about the run, a machine or a device process.
const Nobody Node = 0

// DeviceNode names the fleet's device i, counted from 0.
func DeviceNode(i int) Node { return Node(i + 1) }

// ServerNode names server i, counted from 0 over relays and mailboxes together.
func ServerNode(i int) Node { return -DeviceNode(i) }

// IsDevice reports whether n names a device.
func (n Node) IsDevice() bool { return n > 0 }

// IsServer reports whether n names a server.
func (n Node) IsServer() bool { return n < 0 }

// Index undoes DeviceNode and ServerNode.
func (n Node) Index() int { return int(max(n, -n)) - 1 }

func (n Node) String() string {
	switch {
	case n.IsDevice():
		return fmt.Sprint("device ", n.Index())
	case n.IsServer():
		return fmt.Sprint("server ", n.Index())
	}
	return "nobody"
}

// Hash is the first 48 bits of a hash or ID. The zero Hash means none.
type Hash [6]byte

// Short cuts a hash or a device ID down to a Hash.
func Short(id []byte) (h Hash) {
	copy(h[:], id)
	return h
}

// Digest hashes a name, a value or a file's contents.
func Digest[T string | []byte](text T) Hash {
	sum := sha256.Sum256([]byte(text))
	return Short(sum[:])
}

func (h Hash) String() string { return fmt.Sprintf("%x", h[:]) }

// Ref names a revision. Author is the Short of its author's device ID.
type Ref struct {
	Seq    uint64
	Author Hash
	Hash   Hash
}

// Tick is the resolution at which times are kept.
const Tick = 10 * time.Microsecond

// Event is one thing that happened to one node.
type Event struct {
	At   time.Duration
	Node Node
	Body Body
}

// Body is a pointer to one of this package's event types.
type Body interface {
	tag() tag
	code(*codec)
}

// File is one process's record.
type File struct {
	Machine int
	Events  []Event
	// Cut says that the writer was never closed, so later events may be lost.
	Cut bool
}
