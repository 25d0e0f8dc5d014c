package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// Merging, checking a checkpoint, writing one and erasing all take time in proportion to the vault. In a large one a
// step only notes that they are wanted, and the driver runs them aside, in short turns (NextWork). That work decides
// nothing: it prepares what the usual code then finds ready. Whatever cannot wait for it does it again at once.
// See journal/large-vaults.md.

// aside is the work that waits for the driver.
type aside struct {
	// epoch rises with each change that makes the work in progress useless. New edits of paired devices do not.
	epoch   uint64
	running bool
	hurried bool // nothing is put aside until the next Commit
	failed  bool // to merge the records, so their readers must try, and get the error

	checkpoints []*checkpoint.Checkpoint // to be checked, or merged, before the records start from them
	records     bool                     // a reader waits for them
	checkpoint  bool                     // one is to be written
	erasure     *checkpoint.Checkpoint

	staged []format.Hash // chunks of the checkpoint that is being written
}

func (a *aside) outdate() { a.epoch, a.failed = a.epoch+1, false }

// holdsUpErasing reports whether a check may yet fail, staged chunks may have what is to be erased, or an erasure is being prepared.
func (a *aside) holdsUpErasing() bool {
	return a.checkpoints != nil || a.staged != nil || a.erasure != nil
}

// worksAside reports whether long work is left to the driver. Repairs are not: they read the store as they go.
func (r *Replica) worksAside() bool {
	if r.cfg.AsideFrom == 0 || r.aside.hurried || r.state.Joining != nil || r.checkpoints.Holes().Digest != nil || r.chunks.HasRot() || r.trust.BeganOld() {
		return false
	}
	size := 0
	for _, k := range r.checkpoints.Unshed() {
		for _, h := range k.SnapshotChunks() {
			if size += r.chunks.Size(h); size >= r.cfg.AsideFrom {
				return true
			}
		}
	}
	return slices.ContainsFunc(r.local.Graph.Log(), func(n *history.Node) bool { size += n.Size; return size >= r.cfg.AsideFrom })
}

// Busy reports whether work that was set aside is yet to be done.
func (r *Replica) Busy() bool {
	a := &r.aside
	return a.running || a.checkpoints != nil || a.records || a.checkpoint || a.erasure != nil
}

// Hurry has the next step do all that was set aside, as before a device closes.
func (r *Replica) Hurry() {
	if r.aside.hurried = true; !r.Busy() {
		return
	}
	r.overtake()
	r.tx.Mark(txn.Checkpoints | txn.Upkeep)
	if r.aside.checkpoint {
		r.cfg.Observer.CheckpointDue()
	}
	r.aside.records, r.aside.checkpoint, r.aside.erasure = false, false, nil
}

// overtake ends the work in progress.
func (r *Replica) overtake() {
	if r.aside.epoch++; r.aside.staged != nil {
		r.Abandon(r.aside.staged)
		r.aside.staged = nil
		r.tx.Mark(txn.Upkeep)
	}
}

// NextWork returns work that was set aside, or nil. The driver must run it to its end, beside the device's steps.
func (r *Replica) NextWork() func(txn.Turn) {
	a := &r.aside
	if a.running || !r.Busy() {
		return nil
	}
	a.running = true
	return func(turn txn.Turn) {
		var work func(txn.Turn)
		var guarded txn.Turn
		if turn(func() { work = r.chooseWork(); guarded = r.untilOvertaken(turn) }) && work != nil {
			work(guarded)
		}
		turn(func() { a.running = false; r.overtake() })
	}
}

// untilOvertaken returns a Turn that is refused once the epoch has risen.
func (r *Replica) untilOvertaken(turn txn.Turn) txn.Turn {
	epoch := r.aside.epoch
	return func(f func()) (ran bool) {
		return turn(func() {
			r.Tick()
			if r.review(); r.aside.epoch == epoch {
				f()
				ran = true
			}
		}) && ran
	}
}

func (r *Replica) chooseWork() func(txn.Turn) {
	a := &r.aside
	if r.review(); !r.worksAside() {
		r.Hurry()
		return nil
	}
	a.records = (a.records || a.checkpoint) && r.mergesAside()
	switch {
	case a.checkpoints != nil:
		return r.adoptAside
	case a.records:
		return r.mergeAside
	case a.checkpoint:
		return r.writeCheckpointAside
	case a.erasure != nil:
		return r.prepareErasure
	}
	return nil
}

func (r *Replica) mergesAside() bool {
	return r.author != nil && r.records == nil && !r.aside.failed && r.worksAside() && !r.showsAhead() && !r.checkpoints.MayRegain()
}

// AwaitsRecords reports whether the records are being made ready aside, which it asks for. Records works all the
// same, but holds up the device meanwhile.
func (r *Replica) AwaitsRecords() bool {
	r.review()
	r.aside.records = r.mergesAside()
	return r.aside.records || r.usesUnchecked()
}

func (r *Replica) mergeAside(turn txn.Turn) {
	var active []*checkpoint.Checkpoint
	if !turn(func() { active = r.checkpoints.Active() }) {
		return
	}
	next := r.mergeAhead(turn, active)
	turn(func() {
		r.aside.records, r.aside.failed = false, next == nil
		r.install(next)
	})
}

// mergedAhead is the records as they were at some position in the log.
type mergedAhead struct {
	replaying
	from []*checkpoint.Checkpoint
	pos  uint64
}

func (r *Replica) mergeAhead(turn txn.Turn, from []*checkpoint.Checkpoint) *mergedAhead {
	var nodes []*history.Node
	var err error
	next := &mergedAhead{from: from}
	if !turn(func() { nodes, next.pos = r.lineage.Outside(from), r.state.Pos }) {
		return nil
	}
	if next.replaying, err = r.readAside(turn, r.checkpoints.Applier).merged(from, nodes); err != nil {
		return nil
	}
	next.state.PresentAttachments() // The first call reads every record.
	return next
}

// install takes records that were merged ahead, and adds the edits that have come since.
func (r *Replica) install(next *mergedAhead) {
	if next == nil || !r.mergesAside() || !slices.Equal(next.from, r.checkpoints.Active()) {
		return
	}
	r.records, r.unreadable = next.state, next.unreadable
	log := r.local.Graph.Log()
	late, _ := slices.BinarySearchFunc(log, &history.Node{Pos: next.pos + 1}, history.ByPos)
	for _, n := range log[late:] {
		if n.Kind == format.Edit {
			r.merge(n, r.local.Body(n))
		}
	}
}

// putsOff reports whether a checkpoint that may be used must first be checked or merged aside.
func (r *Replica) putsOff(k *checkpoint.Checkpoint, used bool) bool {
	needsCheck := k.Verdict == checkpoint.Unchecked && !k.Tried
	replacesRecords := k.Verdict != checkpoint.Refuted && !used && r.records != nil
	return r.author != nil && (needsCheck || replacesRecords) && !k.Prepared && r.worksAside()
}

// usesUnchecked reports whether a checkpoint is in use whose check was put off. No record may be shown from it.
func (r *Replica) usesUnchecked() bool {
	return slices.ContainsFunc(r.aside.checkpoints, func(k *checkpoint.Checkpoint) bool { return slices.Contains(r.checkpoints.Usable(), k) })
}

// FinishChecks checks at once any checkpoint that is in use, so that nothing is shown or decided by a false one.
func (r *Replica) FinishChecks() {
	if r.review(); r.usesUnchecked() {
		r.Hurry()
		r.review()
	}
}

// adoptAside checks the first checkpoint that was put off, and merges the records that will start from it.
// Until then the device goes on with those that it has.
func (r *Replica) adoptAside(turn txn.Turn) {
	var k *checkpoint.Checkpoint
	var from []*checkpoint.Checkpoint
	if !turn(func() {
		if r.aside.checkpoints == nil {
			return
		}
		if k = r.aside.checkpoints[0]; r.records != nil && !slices.Contains(r.checkpoints.Usable(), k) {
			from = r.checkpoints.Latest(r.checkpoints.That(func(other *checkpoint.Checkpoint) bool {
				return other == k || slices.Contains(r.checkpoints.Usable(), other)
			}))
		}
	}) || k == nil {
		return
	}
	found := r.compareAside(turn, k)
	var next *mergedAhead
	if from != nil {
		next = r.mergeAhead(turn, from)
	}
	turn(func() {
		k.Prepared, k.Match = true, found
		r.tx.Mark(txn.Checkpoints | txn.Upkeep)
		r.review()
		k.Prepared, k.Match = false, nil
		r.install(next)
	})
}
