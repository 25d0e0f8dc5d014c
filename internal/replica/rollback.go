package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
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
	// maxJump stops a lying peer from using up this device's counters.
	maxJump = 1 << 32
)

// rolledBack notes that a statement with this device's key said, or held, more than it knows of.
func (r *Replica) rolledBack(counter uint64) {
	counter = min(counter, r.counter+maxJump)
	if f := r.about(Restored, r.id); !r.leapt && r.state.Restored == 0 || f == nil || f.Acknowledged || f.Resolved {
		r.Report(Finding{Kind: Restored, Devices: []format.DeviceID{r.id}})
	}
	r.counter, r.state.Issued, r.restate = max(r.counter, counter)+laterLeap, nil, true
	if !r.leapt || r.state.Restored != 0 {
		for _, p := range r.peers {
			p.refills = r.leapt && r.refills(p)
		}
		r.counter += firstLeap - laterLeap
		r.state.Lease, r.state.Restored, r.mustSave, r.out.StatusChanged = r.counter, r.counter+1, true, true
	}
	r.cfg.Observer.RolledBack(r.leapt)
	r.leapt = true
}

// refills reports whether a peer has heard from this device since it was rolled back.
func (r *Replica) refills(p *Peer) bool { return p.refills || p.Echoed >= r.state.Restored }

// CatchUp ends the state of being restored, once the device has reached a peer's fresh frontier.
func (r *Replica) CatchUp() {
	refilled := func(p *Peer) bool { return r.refills(p) && !r.MustFetchFrom(p) }
	if r.state.Restored != 0 && (len(r.peers) == 0 || slices.ContainsFunc(r.peers, refilled)) {
		r.state.Restored, r.chores, r.mustSave = 0, true, true
		r.advanced()
	}
}

// Outrun notes a counter that this device's own key has signed, in a deposit that it did not make.
func (r *Replica) Outrun(counter uint64) {
	if counter < format.MaxCount/2 {
		r.counter = max(r.counter, counter) // No peer's lie needs bounding here.
	}
	r.rolledBack(counter)
}

// IsRestored reports whether the device was rolled back, and no peer has refilled it yet.
func (r *Replica) IsRestored() bool { return r.state.Restored != 0 }

// Mark returns the mark of the state as of the last Flush.
func (r *Replica) Mark() kv.Mark {
	return kv.Mark{Version: kv.MarkVersion, Device: r.id, Counter: r.state.Lease, Pos: r.state.Pos, Head: r.state.Head}
}

// Compare checks the store against a mark taken earlier, which it must not be behind.
func (r *Replica) Compare(m kv.Mark) {
	if m.Device != r.id {
		m.Counter = 0 // Each identity counts from zero.
	}
	if m.Counter > r.state.Lease || m.Pos > r.state.Pos || m.Pos == r.state.Pos && m.Head != r.state.Head {
		r.rolledBack(m.Counter)
	}
}
