package peering

import (
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Rollback is one device's counter, and the signs that it has met of another copy of itself.
type Rollback struct {
	*shared

	state   *StoredCounters
	counter uint64 // no statement has had a higher one
	resumed uint64 // the counter when the device started
	leapt   bool   // its counter has had to leap since the device started
	copyWatch
	// oldMark is the store's before its upgrade from version 1, if that has just been made.
	oldMark *kv.Mark
}

// StoredCounters is this package's share of the stored state.
type StoredCounters struct {
	Lease  uint64   `cbor:"3,keyasint"` // no statement has a higher counter
	Issued []Issued `cbor:"4,keyasint"` // this device's latest statements
	// Newcomers are the devices that it has paired since.
	Newcomers []format.DeviceID `cbor:"163,keyasint,omitempty"`
	// Trusted is the position up to which its pairings did not follow a rollback that it had yet to notice.
	Trusted uint64 `cbor:"164,keyasint,omitempty"`
	// Copy is what the device has met of another copy of itself.
	Copy copySigns `cbor:"50,keyasint,omitzero"`
	Twin twinState `cbor:"72,keyasint,omitzero"`
	// Heeded is the head in the last mark that this store was found to be behind.
	Heeded format.Hash `cbor:"371,keyasint,omitzero"`
	// Refilled says that a peer has refilled the device since the last sign of a restore or a copy.
	Refilled bool    `cbor:"373,keyasint,omitempty"`
	Awaited  awaited `cbor:"374,keyasint,omitzero"`
}

// OldMark returns the mark of the store before its upgrade from format version 1, if that has just been made.
func (rb *Rollback) OldMark() *kv.Mark { return rb.oldMark }

// Lease returns a counter that no statement has passed, and that is on disk before any statement leaves.
func (rb *Rollback) Lease() uint64 { return rb.state.Lease }

// Peers and mailboxes heed only the highest counter under a device's key. A device that meets
// a higher one than its own was restored or copied, and leaps past it.

const (
	// era is more counters than years of use take. A restored device leaps to the next even one, which clears the counters
	// of lost statements that no one has shown yet, and lets a copy tell its leap from mere counting.
	era = format.CounterEra
	// laterLeap is short, or a busy pair of copies would leave a third more than MaxJump behind.
	laterLeap = 4 * counterLease
	// slotLanes is how many slots of one mailbox the copies of a device can spread over.
	slotLanes = 4
)

// HasLeapt reports whether a device must have been restored or copied between two of its counters.
func HasLeapt(from, to uint64) bool { return from/era < to/era }

// MetCounter notes a counter that this device's key is proved to have signed, in a statement that it did not make.
func (rb *Rollback) MetCounter(counter uint64) {
	if counter <= rb.trust.RenewedUpTo() {
		rb.pass(counter)
		rb.observer.RolledBack(false)
		return
	}
	rb.suspect(counter)
	rb.RolledBack(counter)
}

// pass makes the next statement's counter higher than another copy's.
func (rb *Rollback) pass(counter uint64) {
	// Whoever has a copy of the key can sign any number, and must not use them all up.
	if counter >= format.MaxCount/2 {
		counter = min(counter, rb.counter+mail.MaxJump)
	}
	rb.counter, rb.state.Issued = max(rb.counter, counter)+laterLeap, nil
	rb.tx.Mark(txn.Statement)
	rb.boxes.AccountForAllDeposits(rb.counter)
}

// RolledBack notes that this device's key has said, or written, more than the device knows of.
func (rb *Rollback) RolledBack(counter uint64) {
	if rb.expectsLastWord() {
		rb.leap(counter, true)
		rb.forgetCopies()
		return
	}
	rb.alarm()
	rb.leap(counter, false)
}

// alarm raises `restored`, unless that would only repeat what the owner has yet to read.
func (rb *Rollback) alarm() {
	rb.SetRefilled(false)
	if f := rb.findings.About(findings.Restored, rb.local.ID); !rb.leapt && rb.local.Restored == 0 || f == nil || f.Acknowledged || f.Resolved {
		rb.findings.Report(findings.Finding{Kind: findings.Restored, Devices: []format.DeviceID{rb.local.ID}})
	}
}

// leap passes a counter. The device is then restored, unless a copy that it knows of explains that.
func (rb *Rollback) leap(counter uint64, putBack bool) {
	rb.SetRefilled(false)
	outleapt, explained := counter/era > rb.counter/era, rb.local.IsCopied() && !putBack
	if outleapt && !putBack {
		rb.countLeap()
	}
	rb.pass(counter)
	switch odd := rb.counter / era % 2; {
	case !explained:
		rb.counter += (2 - odd) * era
	case outleapt && odd == 0: // The other does not know yet. An odd era shows it a leap, and calls for none.
		rb.counter += era
	}
	rb.boxes.AccountForAllDeposits(rb.counter)
	if !explained {
		rb.awaitRefill()
	}
	rb.state.Copy.Leap, rb.leapt = rb.counter, true
	rb.observer.RolledBack(explained)
}

// awaitRefill makes the device restored as of its next statement. Answers to a refill that began in this run still count.
func (rb *Rollback) awaitRefill() {
	for _, p := range rb.peers.All() {
		p.SetRefills(rb.leapt && rb.local.IsRestored() && rb.Refills(p))
	}
	if !rb.local.IsRestored() {
		rb.state.Newcomers = nil
	}
	rb.state.Lease, rb.local.Restored = rb.counter, rb.counter+1
	rb.tx.Mark(txn.State | txn.Status)
	rb.current.RestoredChanged()
}

// Refills reports whether a peer has heard from this device since it was rolled back.
func (rb *Rollback) Refills(p *peers.Peer) bool { return p.Refills || p.Echoed >= rb.local.Restored }

// NoteNewcomer notes a device that this one has just paired, unless its folder was that of a peer which may hold the past.
func (rb *Rollback) NoteNewcomer(id format.DeviceID) {
	returns := func(p *peers.Peer) bool {
		return slices.Contains(rb.trust.Roster().Get(id).Admission.Op.Was, p.ID) && rb.mayHoldPast(p)
	}
	if rb.local.IsRestored() && !rb.peers.Any(returns) {
		rb.state.Newcomers = append(rb.state.Newcomers, id)
		rb.tx.Mark(txn.State)
	}
}

// mayHoldPast reports whether a peer had another source than this restored device: it is no newcomer, and descends from none.
func (rb *Rollback) mayHoldPast(p *peers.Peer) bool {
	m := p.Member
	for range rb.trust.Roster().Members { // The founder admits itself.
		if slices.Contains(rb.state.Newcomers, m.ID) {
			return false
		}
		if m = rb.trust.SourceOf(m); m == nil {
			break
		}
	}
	return true
}

// KnowsOnlyRestoredSponsor reports whether all that this device holds may have come from a sponsor, or one of that one's,
// which is not refilled yet. Of the other devices, only the earliest cannot have been paired since the restore.
func (rb *Rollback) KnowsOnlyRestoredSponsor() bool {
	sponsor, _ := rb.restoredSponsor()
	return sponsor != nil
}

// restoredSponsor returns that sponsor and that earliest device, or nil.
func (rb *Rollback) restoredSponsor() (restored, earliest *peers.Peer) {
	if !rb.peers.Any(func(p *peers.Peer) bool { return p.Stated.Restored }) { // Every step asks.
		return nil, nil
	}
	rb.trust.Roster().Descends(rb.trust.Self(), func(m *membership.Member) bool {
		sponsor := rb.peers.Get(m.ID)
		if sponsor == nil || !sponsor.Stated.Restored || sponsor.KnownBeforeRestore() {
			return false
		}
		others := rb.peers.That(func(p *peers.Peer) bool { return p != sponsor })
		byAdmission := func(p, q *peers.Peer) int {
			return trust.ByArrival(rb.trust.Get(p.Admission.Hash), rb.trust.Get(q.Admission.Hash))
		}
		if len(others) == 0 {
			return false
		}
		if first := slices.MinFunc(others, byAdmission); !first.HasEverEchoed() {
			restored, earliest = sponsor, first
		}
		return restored != nil
	})
	return restored, earliest
}

// Outrun notes a counter that this device's own key has signed, in a deposit that it did not make.
// meanwhile says that this has replaced one that it made since it started.
func (rb *Rollback) Outrun(counter uint64, meanwhile bool) {
	rb.MetCounter(counter)
	if signs := &rb.state.Copy; meanwhile && rb.local.IsCopied() && counter > rb.trust.RenewedUpTo() {
		// Copies that take turns pass their edits on in one slot. Those that run at once would write over each other for ever.
		dice := crypt.NewSecret(rb.rand)
		signs.Lane = (signs.Lane + 1 + dice[0]%(slotLanes-1)) % slotLanes
		rb.tx.Mark(txn.State)
	}
}

// Mark returns the mark of the state as of the last Commit.
func (rb *Rollback) Mark() kv.Mark {
	return kv.Mark{Version: kv.MarkVersion, Device: rb.local.ID, Counter: rb.state.Lease, Pos: rb.local.Pos, Head: rb.local.Head}
}

// Compare checks the store against a mark that its own folder has left, which it must not be behind.
func (rb *Rollback) Compare(m kv.Mark) {
	if m.Device == rb.local.ID && m.Counter > rb.state.Lease {
		// This very folder made those statements, so no copy will come back with what they announced.
		rb.state.Copy.Disowned = m.Counter
	}
	rb.compare(m)
}

func (rb *Rollback) compare(m kv.Mark) {
	own := rb.Mark()
	if rb.oldMark != nil {
		own = *rb.oldMark
	}
	switch {
	case m == kv.Mark{}:
	case m.Device != rb.local.ID:
		rb.heed(m.Head, 0) // It has been succeeded, and each identity counts from zero.
	case m.Counter > own.Counter || m.Pos > own.Pos || m.Pos == own.Pos && m.Head != own.Head:
		rb.heed(m.Head, m.Counter)
	}
}

// CompareOnce is Compare for a mark that may stay ahead for good, on history that a restore has lost.
// The store itself remembers the alarm, so that moving its folder raises no other.
func (rb *Rollback) CompareOnce(m kv.Mark) {
	if m.Head != rb.state.Heeded {
		rb.compare(m)
	}
}

// heed raises the alarm for a mark. A second leap in one start would pass for a sign of a running copy.
func (rb *Rollback) heed(head format.Hash, counter uint64) {
	if !rb.leapt || counter > rb.counter {
		rb.swappedBack(counter)
	} else if l := rb.Loss(); l != nil && rb.IsMadeGood(l) { // The leap was a salvage's, whose loss does not explain the mark.
		rb.suspect(math.MaxUint64)
		rb.alarm()
	}
	rb.state.Heeded = head
	rb.tx.Mark(txn.State)
}

// CompareTenant checks the store against the device that last used its folder. A store made in
// that one's place, by renewing, recovering or pairing again, knows of it; an older one does not.
func (rb *Rollback) CompareTenant(last format.DeviceID) {
	if rb.trust.Roster().Get(last) == nil && rb.local.Joining == nil {
		rb.swappedBack(0)
	}
}

// FoundBehind says that the store itself shows that it is older than something which this device has written.
func (rb *Rollback) FoundBehind() { rb.swappedBack(0) }

// swappedBack raises an alarm that no other copy's renewal can explain.
func (rb *Rollback) swappedBack(counter uint64) {
	rb.TrustPairings() // This is noticed before the device can sign anything.
	rb.suspect(math.MaxUint64)
	rb.alarm()
	rb.leap(counter, true)
}

// KeepOldMark comes before an upgrade from format version 1, since earlier marks are of the store as it was.
func (rb *Rollback) KeepOldMark() { rb.oldMark = new(rb.Mark()) }
