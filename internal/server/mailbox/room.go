package mailbox

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// usage is the size of the store, and the free space and size of its disk.
type usage struct {
	used, free, size int64
	committed        int64 // the bytes of all commits that those include
}

// maxReserve is the free space below which a large disk takes no bulk data.
// Half of it is kept from heads too, so that compaction can always run.
const maxReserve = 1 << 30

func reserveOf(diskSize int64) int64 { return min(diskSize/8, maxReserve) }

// room degrades in steps. Bulk parts and new boxes go first, then edits (see roomFor) and larger heads, and
// only a disk with next to nothing free stops the devices already here.
func (u usage) room(maxDisk int64) Room {
	reserve := reserveOf(u.size)
	parts := min(maxDisk-maxDisk/10-u.used, u.free-reserve)
	heads := min(maxDisk-u.used, u.free-reserve/2)
	return Room{Write: u.free > reserve/2, NewBox: parts > 0, Head: clampRoom(heads), Parts: clampRoom(parts)}
}

func clampRoom(n int64) int { return int(max(0, min(n, int64(Ample().Head)))) }

const (
	// sourcesPerDisk is how many addresses could fill the store in a day, by default.
	sourcesPerDisk = 16
	// refundFor is how long it takes for contents to be worth nothing to whoever replaces or drops them.
	refundFor = 24 * time.Hour
	// maxDebtDays is enough for all that an address wrote to expire before it may add more.
	maxDebtDays = float64(wire.Retention/(24*time.Hour)) + 1
)

// worth is the size of a slot's contents, each counted by how new it is. A write costs what it adds to that.
// If old contents earned back their whole size, an address could renew all that it holds for nothing, and add to it every day.
func (e *entry) worth(now int64) int {
	const whole = int64(refundFor / time.Second)
	left := func(i item, size int) int64 { return int64(size) * min(max(whole-(now-i.written), 0), whole) / whole }
	sum := left(e.head, max(e.head.size, baseHead))
	for _, p := range e.parts {
		sum += left(p.item, p.size+partOverhead)
	}
	return int(sum)
}

// allowances limits what one network address adds to the store. What is soon replaced or
// dropped is paid back, so that the many devices behind one carrier NAT, which do that all
// day, use little of it. An address can come to hold nine days' worth at most.
//
// The addresses of an IPv6 site count as one, or its owner could fill the store at once.
// Sites share a fixed number of accounts by a secret hash, which bounds the
// memory without evicting anyone's debt.
type allowances struct {
	boxes, bytes float64 // a day's worth, which may be spent at once
	seed         maphash.Seed
	isGateway    func(netip.Addr) bool // or nil

	mu       sync.Mutex
	accounts map[uint16]account
	gateways account // of all together, scaled down to one address's
}

// account is what has been spent and not yet earned back.
type account struct {
	boxes, bytes float64
	at           time.Duration
}

// settle returns addr's account as of now. The caller holds mu.
func (a *allowances) settle(now time.Duration, addr server.Source) (uint16, account) {
	id := uint16(maphash.Comparable(a.seed, addr.Site()))
	return id, a.settled(now, a.accounts[id])
}

func (a *allowances) settled(now time.Duration, c account) account {
	days := (now - c.at).Hours() / 24
	return account{max(0, c.boxes-days*a.boxes), max(0, c.bytes-days*a.bytes), now}
}

// limit narrows room to what addr may still add. Parts leave a quarter for heads.
func (a *allowances) limit(now time.Duration, addr server.Source, room Room) Room {
	a.mu.Lock()
	c := a.spent(now, addr)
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
	if a.accounts[id] = a.charged(c, r, 1, 1); a.hasGateway(addr) {
		a.gateways = a.charged(a.settled(now, a.gateways), r, allGatewaysBytes, allGatewaysBoxes)
	}
}

// charged adds a write to an account that has so many addresses' allowances.
func (a *allowances) charged(c account, r *Result, ofBytes, ofBoxes float64) account {
	c.bytes = min(max(0, c.bytes+float64(r.Cost)/ofBytes), a.bytes*maxDebtDays)
	if r.NewBox {
		c.boxes += 1 / ofBoxes
	}
	return c
}
