package mailbox

import (
	"hash/maphash"
	"sync"
	"time"

	"keystead.example/keystead/internal/server"
)

// usage is the size of the store, and the free space and size of its disk.
type usage struct{ used, free, size int64 }

// maxReserve is the free space below which a large disk takes no more parts.
// Half of it is kept from heads too, so that compaction can always run.
const maxReserve = 1 << 30

// room degrades in steps. Parts and new boxes go first, then larger heads, and
// only a disk with next to nothing free stops the devices already here.
func (u usage) room(maxDisk int64) Room {
	reserve := min(u.size/8, maxReserve)
	parts := min(maxDisk-maxDisk/10-u.used, u.free-reserve)
	heads := min(maxDisk-u.used, u.free-reserve/2)
	return Room{Write: u.free > reserve/2, NewBox: parts > 0, Head: clampRoom(heads), Parts: clampRoom(parts)}
}

func clampRoom(n int64) int { return int(max(0, min(n, int64(Ample().Head)))) }

// allowances limits what one network address adds to the store. It charges net
// growth, so that the many devices behind one carrier NAT, which replace their
// heads and drop their parts all day, use little of it.
//
// Addresses share a fixed number of accounts by a secret hash, which bounds the
// memory without evicting anyone's debt.
type allowances struct {
	boxes, bytes float64 // a day's worth, which may be spent at once
	seed         maphash.Seed

	mu       sync.Mutex
	accounts map[uint16]account
}

// account is what has been spent and not yet earned back.
type account struct {
	boxes, bytes float64
	at           time.Duration
}

// settle returns addr's account as of now. The caller holds mu.
func (a *allowances) settle(now time.Duration, addr server.Source) (uint16, account) {
	id := uint16(maphash.Comparable(a.seed, addr))
	c := a.accounts[id]
	days := (now - c.at).Hours() / 24
	return id, account{max(0, c.boxes-days*a.boxes), max(0, c.bytes-days*a.bytes), now}
}

// limit narrows room to what addr may still add. Parts leave a quarter for heads.
func (a *allowances) limit(now time.Duration, addr server.Source, room Room) Room {
	a.mu.Lock()
	_, c := a.settle(now, addr)
	a.mu.Unlock()
	head, parts := clampRoom(int64(a.bytes-c.bytes)), clampRoom(int64(a.bytes*3/4-c.bytes))
	room.AddressBoxes = room.NewBox && c.boxes+1 > a.boxes
	room.AddressBytes = parts < room.Parts
	room.NewBox = room.NewBox && !room.AddressBoxes
	room.Head, room.Parts = min(room.Head, head), min(room.Parts, parts)
	return room
}

func (a *allowances) charge(now time.Duration, addr server.Source, r *Result) {
	a.mu.Lock()
	defer a.mu.Unlock()
	id, c := a.settle(now, addr)
	c.bytes = max(0, c.bytes+float64(r.Grew))
	if r.NewBox {
		c.boxes++
	}
	a.accounts[id] = c
}
