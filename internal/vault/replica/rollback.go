package replica

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// Peers and mailboxes heed only the highest counter under a device's key. A device that meets
// a higher one than its own was restored or copied, and leaps past it. If the other copy is
// still running, the two go on overtaking each other. Neither has lost anything then, so each
// leaps in silence, and speaks again only while it has something to settle.

const (
	// firstLeap clears the counters of lost statements that no one has shown yet.
	firstLeap = 1000 * counterLease
	// laterLeap is short, or a busy pair of copies would leave a third more than maxJump behind.
	laterLeap = 4 * counterLease
	// slotLanes is how many slots of one mailbox the copies of a device can spread over.
	slotLanes = 4
)

// metCounter notes a counter that this device's key is proved to have signed, in a statement that it did not make.
func (r *Replica) metCounter(counter uint64) {
	if counter <= r.trust.RenewedUpTo() {
		r.pass(counter)
		r.cfg.Observer.RolledBack(false)
		return
	}
	r.suspect(counter)
	r.rolledBack(counter)
}

// pass makes the next statement's counter higher than another copy's.
func (r *Replica) pass(counter uint64) {
	// Whoever has a copy of the key can sign any number, and must not use them all up.
	if counter >= format.MaxCount/2 {
		counter = min(counter, r.counter+maxJump)
	}
	r.counter, r.state.Issued = max(r.counter, counter)+laterLeap, nil
	r.tx.Mark(txn.Statement)
	r.accountForAllDeposits()
}

// rolledBack notes that this device's key has said, or written, more than the device knows of.
func (r *Replica) rolledBack(counter uint64) {
	if f := r.findings.About(findings.Restored, r.local.ID); !r.leapt && r.state.Restored == 0 || f == nil || f.Acknowledged || f.Resolved {
		r.findings.Report(findings.Finding{Kind: findings.Restored, Devices: []format.DeviceID{r.local.ID}})
	}
	r.pass(counter)
	if !r.leapt || r.state.Restored != 0 {
		for _, p := range r.peers.All() {
			p.Refills = r.leapt && r.refills(p)
		}
		if r.state.Restored == 0 {
			r.state.Newcomers = nil
		}
		r.counter += firstLeap - laterLeap
		r.resumed = r.counter
		r.state.Lease, r.state.Restored = r.counter, r.counter+1
		r.tx.Mark(txn.State | txn.Status)
		r.restoredChanged()
	}
	r.state.Copy.Leap = r.counter
	r.cfg.Observer.RolledBack(r.leapt)
	r.leapt = true
}

// refills reports whether a peer has heard from this device since it was rolled back.
func (r *Replica) refills(p *Peer) bool { return p.Refills || p.Echoed >= r.state.Restored }

// noteNewcomer notes a device that this one has just paired, unless its folder was that of a peer which may hold the past.
func (r *Replica) noteNewcomer(id format.DeviceID) {
	returns := func(p *Peer) bool {
		return slices.Contains(r.trust.Roster().Get(id).Admission.Op.Was, p.ID) && r.mayHoldPast(p)
	}
	if r.IsRestored() && !r.peers.Any(returns) {
		r.state.Newcomers = append(r.state.Newcomers, id)
		r.tx.Mark(txn.State)
	}
}

// mayHoldPast reports whether a peer had another source than this restored device: it is no newcomer, and descends from none.
func (r *Replica) mayHoldPast(p *Peer) bool {
	m := p.Member
	for range r.trust.Roster().Members { // The founder admits itself.
		if slices.Contains(r.state.Newcomers, m.ID) {
			return false
		}
		if m = r.trust.SourceOf(m); m == nil {
			break
		}
	}
	return true
}

// CatchUp ends the state of being restored, once the device has reached the fresh frontier of a peer
// that may hold its past, or has no such peer.
func (r *Replica) CatchUp() {
	if !r.IsRestored() {
		return
	}
	sources := r.withoutLatePaired(r.peers.That(r.mayHoldPast))
	refilled := func(p *Peer) bool { return r.refills(p) && !r.MustFetchFrom(p) }
	if len(sources) == 0 || slices.ContainsFunc(sources, refilled) {
		r.state.Restored = 0
		r.tx.Mark(txn.Upkeep | txn.State)
		r.restoredChanged()
		r.advanced()
		r.handOver(r.asSelf())
	}
}

// KnowsOnlyRestoredSponsor reports whether all that this device holds may have come from a sponsor, or one of that one's,
// which is not refilled yet. Of the other devices, only the earliest cannot have been paired since the restore.
func (r *Replica) KnowsOnlyRestoredSponsor() bool {
	return r.trust.Roster().Descends(r.trust.Self(), func(m *membership.Member) bool {
		sponsor := r.peers.Get(m.ID)
		if sponsor == nil || !sponsor.Stated.Restored || sponsor.KnownBeforeRestore() {
			return false
		}
		others := r.peers.That(func(p *Peer) bool { return p != sponsor })
		byTime := func(p, q *Peer) int { return cmp.Compare(p.Admission.Time, q.Admission.Time) }
		return len(others) > 0 && !slices.MinFunc(others, byTime).HasEverEchoed()
	})
}

// Outrun notes a counter that this device's own key has signed, in a deposit that it did not make.
func (r *Replica) Outrun(counter uint64) {
	if signs := &r.state.Copy; signs.Leap != 0 && counter >= signs.Leap && counter > r.trust.RenewedUpTo() {
		// The other copy is running. In one slot, whichever wrote last would hide the other's edits.
		dice := crypt.NewSecret(r.cfg.Rand)
		signs.Lane = (signs.Lane + 1 + dice[0]%(slotLanes-1)) % slotLanes
		r.tx.Mark(txn.State)
	}
	r.metCounter(counter)
}

// SlotKey returns the key that signs this device's deposits in one box. Outrun may change it.
func (r *Replica) SlotKey(box wire.Name) ed25519.PrivateKey {
	if lane := r.state.Copy.Lane; lane != 0 {
		return r.link.Seed.SigningKey("slot", box[:], []byte{lane})
	}
	return r.link.Seed.SigningKey("slot", box[:])
}

// IsRestored reports whether the device was rolled back, and no peer has refilled it yet.
func (r *Replica) IsRestored() bool { return r.state.Restored != 0 }

// Mark returns the mark of the state as of the last Flush.
func (r *Replica) Mark() kv.Mark {
	return kv.Mark{Version: kv.MarkVersion, Device: r.local.ID, Counter: r.state.Lease, Pos: r.state.Pos, Head: r.state.Head}
}

// Compare checks the store against a mark taken earlier, which it must not be behind.
func (r *Replica) Compare(m kv.Mark) {
	own := r.Mark()
	if r.old.mark != nil {
		own = *r.old.mark
	}
	switch {
	case m == kv.Mark{}:
	case m.Device != r.local.ID:
		r.heed(m.Head, 0) // It has been succeeded, and each identity counts from zero.
	case m.Counter > own.Counter || m.Pos > own.Pos || m.Pos == own.Pos && m.Head != own.Head:
		r.heed(m.Head, m.Counter)
	}
}

// CompareOnce is Compare for a mark that may stay ahead for good, on history that a restore has lost.
// The store itself remembers the alarm, so that moving its folder raises no other.
func (r *Replica) CompareOnce(m kv.Mark) {
	if m.Head != r.state.Heeded {
		r.Compare(m)
	}
}

// heed raises the alarm for a mark. A second leap in one start would pass for a sign of a running copy.
func (r *Replica) heed(head format.Hash, counter uint64) {
	if !r.leapt || counter > r.counter {
		r.swappedBack(counter)
	}
	r.state.Heeded = head
	r.tx.Mark(txn.State)
}

// CompareTenant checks the store against the device that last used its folder. A store made in
// that one's place, by renewing, recovering or pairing again, knows of it; an older one does not.
func (r *Replica) CompareTenant(last format.DeviceID) {
	if r.trust.Roster().Get(last) == nil && r.state.Joining == nil {
		r.swappedBack(0)
	}
}

// FoundBehind says that the store itself shows that it is older than something which this device has written.
func (r *Replica) FoundBehind() { r.swappedBack(0) }

// swappedBack raises an alarm that no other copy's renewal can explain.
func (r *Replica) swappedBack(counter uint64) {
	r.trustPairings() // This is noticed before the device can sign anything.
	r.suspect(math.MaxUint64)
	r.rolledBack(counter)
}
