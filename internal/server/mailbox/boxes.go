// Package mailbox keeps a box for each vault and a slot for each device, and
// signs a receipt for every check-in.
//
// Boxes is the logic. It is given its storage, time and randomness, so it runs
// unchanged in a simulator. Service puts it on a disk and behind a server.
package mailbox

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// Limits of a mailbox, beside those of package wire.
const (
	// DefaultQuota is how many bytes of parts one slot may hold.
	DefaultQuota = 16 << 20
	// BoxLifetime is how long a box outlives its last deposit.
	BoxLifetime = 400 * 24 * time.Hour
)

var errStopped = errors.New("mailbox stopped after a failed write")

// Boxes is one life of a mailbox: make a new one for each start, and whenever
// the store has been restored or swapped.
//
// Calls for different boxes may run at once if the store allows it. CheckIn, Read,
// Upload and Expire calls for one box must not overlap; that is what orders its receipts.
type Boxes struct {
	store  Store
	key    ed25519.PrivateKey
	random io.Reader
	quota  int
	secret [32]byte
	memory memory
	dated  int64 // the time in the latest receipt; guarded by memory's lock
	// After a failed write nobody knows what the store will show, and a receipt
	// for something that later vanished would convict this mailbox.
	stopped atomic.Bool
}

// NewBoxes starts a mailbox on store. No two starts may draw the same bytes
// from random. A quota of zero means DefaultQuota.
func NewBoxes(store Store, key ed25519.PrivateKey, random io.Reader, quota int) (*Boxes, error) {
	if quota == 0 {
		quota = DefaultQuota
	}
	b := &Boxes{store: store, key: key, random: random, quota: quota}
	if _, err := io.ReadFull(random, b.secret[:]); err != nil {
		return nil, err
	}
	version, err := store.Get(versionKey())
	switch {
	case err != nil:
		return nil, err
	case version == nil || bytes.Equal(version, []byte{1}) || bytes.Equal(version, []byte{2}):
		err = store.Apply([]Write{{Key: versionKey(), Value: []byte{storeVersion}}})
	case !bytes.Equal(version, []byte{storeVersion}):
		err = fmt.Errorf("%w: it has format %d, and this program reads format %d", errFormat, version, storeVersion)
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Quota is the figure to announce in wire.Welcome.
func (b *Boxes) Quota() uint32 { return uint32(b.quota) }

// incarnation is secret until a receipt shows it, so no client can present one
// to its predecessor and have the two follow each other.
func (b *Boxes) incarnation(x *index) wire.Incarnation {
	sum := sha256.Sum256(slices.Concat(b.secret[:], x.nonce[:]))
	return wire.Incarnation(sum[:])
}

// load returns a box's index, which has no slots if there is no such box.
func (d *draft) load(box wire.Name) (*index, error) {
	if d.stopped.Load() {
		return nil, errStopped
	}
	value, err := d.get(indexKey(box))
	if err != nil || value == nil {
		return &index{}, err
	}
	if d.from == memoryAlone {
		return d.memory.decoded.decode(value)
	}
	return decodeIndex(value)
}

// serve answers one request by itself.
func (b *Boxes) serve(now time.Time, box wire.Name, request wire.Message, room Room) Result {
	d := &draft{Boxes: b}
	r := d.add(now, box, request, room)
	if err := d.commit(now); err != nil {
		return fail(err)
	}
	wire.SignBatch(b.key, d.receipts)
	return r
}

func (d *draft) slot(box wire.Name, e *entry, now int64) (wire.Slot, error) {
	value, err := d.get(slotKey(box, e.id()))
	if err != nil {
		return wire.Slot{}, err
	}
	if len(value) != slotHeaderSize+e.head.size || [8]byte(value) != e.digest {
		return wire.Slot{}, errDamagedBox
	}
	s := wire.Slot{Key: e.key, Counter: e.counter, Digest: [32]byte(value), Sig: [64]byte(value[32:])}
	if e.head.live(now) {
		s.Head = value[slotHeaderSize:]
	}
	return s, nil
}

// Discard deletes a box without reading its index, which may be damaged. A box
// that is made again has a new incarnation. It must not overlap a CheckIn for the box.
func (b *Boxes) Discard(box wire.Name) error {
	writes := []Write{{Key: indexKey(box)}}
	for _, kind := range []string{"p", "s"} {
		prefix := slices.Concat([]byte(kind), box[:])
		end := slices.Concat(prefix, bytes.Repeat([]byte{0xff}, len(wire.SlotID{})+len(wire.PartID{})+1))
		keys, err := b.store.Keys(prefix, end, math.MaxInt)
		if err != nil {
			return err
		}
		for _, key := range keys {
			writes = append(writes, Write{Key: key})
		}
	}
	d := &draft{Boxes: b, writes: writes}
	return d.commit(time.Time{}) // It has no receipt to date.
}
