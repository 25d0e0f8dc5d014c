package compaction

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// Background is what waits for one device's driver.
type Background struct {
	*shared

	work      pending
	glance    glance
	onlyReads bool // see ReadAhead
}

// Merging, checking a checkpoint, writing one and erasing all take time in proportion to the vault. In a large one a
// step only notes that they are wanted, and the driver runs them aside, in short turns (NextWork). That work decides
// nothing: it prepares what the usual code then finds ready. Whatever cannot wait for it does it again at once.
// See journal/large-vaults.md.

// pending is the work that waits for the driver.
type pending struct {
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

// HoldsUpErasing reports whether a check may yet fail, staged chunks may have what is to be erased, or an erasure is being prepared.
func (aw *Background) HoldsUpErasing() bool {
	a := &aw.work
	return a.checkpoints != nil || a.staged != nil || a.erasure != nil
}

// mayWorkAside reports whether work could be left to the driver. Repairs are not: they read the store as they go.
func (aw *Background) mayWorkAside() bool {
	return aw.local.AsideFrom != 0 && !aw.work.hurried && aw.needsNoRepair()
}

func (aw *Background) needsNoRepair() bool {
	return aw.local.Joining == nil && aw.checkpoints.Holes().Digest == nil && !aw.chunks.HasRot() && !aw.trust.BeganOld()
}

// worksAside reports whether the records are also large enough for that.
func (aw *Background) worksAside() bool {
	if !aw.mayWorkAside() {
		return false
	}
	size := 0
	for _, k := range aw.checkpoints.Unshed() {
		for _, h := range k.SnapshotChunks() {
			if size += aw.chunks.Size(h); size >= aw.local.AsideFrom {
				return true
			}
		}
	}
	return slices.ContainsFunc(aw.local.Graph.Log(), func(n *history.Node) bool { size += n.Size; return size >= aw.local.AsideFrom })
}

// Busy reports whether work that was set aside is yet to be done.
func (aw *Background) Busy() bool {
	a := &aw.work
	return a.running || a.checkpoints != nil || a.records || a.checkpoint || a.erasure != nil
}

// Hurry has the next step do all that was set aside, as before a device closes.
func (aw *Background) Hurry() {
	if aw.work.hurried = true; !aw.Busy() {
		return
	}
	aw.overtake()
	aw.tx.Mark(txn.Checkpoints | txn.Upkeep)
	if aw.work.checkpoint {
		aw.observer.CheckpointDue()
	}
	aw.work.records, aw.work.checkpoint, aw.work.erasure = false, false, nil
}

// overtake ends the work in progress.
func (aw *Background) overtake() {
	if aw.work.epoch++; aw.work.staged != nil {
		aw.wanted.Abandon(aw.work.staged)
		aw.work.staged = nil
		aw.tx.Mark(txn.Upkeep)
	}
}

// NextWork returns work that was set aside, or nil. The driver must run it to its end, beside the device's steps.
func (aw *Background) NextWork() func(txn.Turn) {
	a := &aw.work
	if a.running || !aw.Busy() {
		return nil
	}
	a.running = true
	return func(turn txn.Turn) {
		var work func(txn.Turn)
		var guarded txn.Turn
		if turn(func() { work = aw.chooseWork(); guarded = aw.untilOvertaken(turn) }) && work != nil {
			work(guarded)
		}
		turn(func() { a.running = false; aw.overtake() })
	}
}

// untilOvertaken returns a Turn that is refused once the epoch has risen.
func (aw *Background) untilOvertaken(turn txn.Turn) txn.Turn {
	epoch := aw.work.epoch
	return func(f func()) (ran bool) {
		return turn(func() {
			aw.replica.Tick()
			if aw.replica.Review(); aw.work.epoch == epoch {
				f()
				ran = true
			}
		}) && ran
	}
}

func (aw *Background) chooseWork() func(txn.Turn) {
	a := &aw.work
	aw.replica.Review()
	if onlyErases := a.checkpoints == nil && !a.records && !a.checkpoint && aw.erasesAside(); !onlyErases && !aw.worksAside() {
		aw.Hurry()
		return nil
	}
	a.records = (a.records || a.checkpoint) && aw.mergesAside()
	switch {
	case a.checkpoints != nil:
		return aw.adoptAside
	case a.records:
		return aw.mergeAside
	case a.checkpoint:
		return aw.writeCheckpointAside
	case a.erasure != nil:
		return aw.prepareErasure
	}
	return nil
}

func (aw *Background) mergesAside() bool { return aw.mergeIsPlain() && aw.worksAside() }

// mergeIsPlain reports whether the records are yet to be merged, and that takes only reading.
func (aw *Background) mergeIsPlain() bool {
	return !aw.local.Locked && aw.current.State() == nil && !aw.work.failed && !aw.basis.ShowsAhead() && !aw.checkpoints.MayRegain()
}

// AwaitsRecords reports whether the records are being made ready aside, which it asks for. Records works all the
// same, but holds up the device meanwhile.
func (aw *Background) AwaitsRecords() bool {
	aw.replica.Review()
	aw.work.records = aw.mergesAside()
	return aw.work.records || aw.usesUnchecked()
}

func (aw *Background) mergeAside(turn txn.Turn) {
	var active []*checkpoint.Checkpoint
	if !turn(func() { active = aw.checkpoints.Active() }) {
		return
	}
	next := aw.mergeAhead(turn, active)
	turn(func() {
		aw.work.records, aw.work.failed = false, next == nil
		aw.install(next)
	})
}

// mergedAhead is the records as they were at some position in the log.
type mergedAhead struct {
	content.Replayed
	from []*checkpoint.Checkpoint
	pos  uint64
}

func (aw *Background) mergeAhead(turn txn.Turn, from []*checkpoint.Checkpoint) *mergedAhead {
	var nodes []*history.Node
	var err error
	next := &mergedAhead{from: from}
	if !turn(func() { nodes, next.pos = aw.lineage.Outside(from), aw.local.Pos }) {
		return nil
	}
	if next.Replayed, err = aw.reader.ReadAside(turn, aw.checkpoints.Applier).Merged(from, nodes); err != nil {
		return nil
	}
	next.State.PresentAttachments() // The first call reads every record.
	return next
}

// install takes records that were merged ahead, and adds the edits that have come since.
func (aw *Background) install(next *mergedAhead) {
	if next == nil || !aw.mergesAside() || !slices.Equal(next.from, aw.checkpoints.Active()) {
		return
	}
	aw.current.Use(next.State, next.Unreadable)
	log := aw.local.Graph.Log()
	late, _ := slices.BinarySearchFunc(log, &history.Node{Pos: next.pos + 1}, history.ByPos)
	for _, n := range log[late:] {
		if n.Kind == format.Edit {
			aw.replica.Merge(n, aw.local.Body(n))
		}
	}
}

// PutsOff reports whether a checkpoint that may be used must first be checked or merged aside.
func (aw *Background) PutsOff(k *checkpoint.Checkpoint, used bool) bool {
	needsCheck := k.Verdict == checkpoint.Unchecked && !k.Tried
	replacesRecords := k.Verdict != checkpoint.Refuted && !used && aw.current.State() != nil
	return !aw.local.Locked && (needsCheck || replacesRecords) && !k.Prepared && aw.worksAside()
}

// usesUnchecked reports whether a checkpoint is in use whose check was put off. No record may be shown from it.
func (aw *Background) usesUnchecked() bool {
	return slices.ContainsFunc(aw.work.checkpoints, func(k *checkpoint.Checkpoint) bool { return slices.Contains(aw.checkpoints.Usable(), k) })
}

// FinishChecks checks at once any checkpoint that is in use, so that nothing is shown or decided by a false one.
func (aw *Background) FinishChecks() {
	if aw.replica.Review(); aw.usesUnchecked() {
		aw.Hurry()
		aw.replica.Review()
	}
}

// adoptAside checks the first checkpoint that was put off, and merges the records that will start from it.
// Until then the device goes on with those that it has.
func (aw *Background) adoptAside(turn txn.Turn) {
	var k *checkpoint.Checkpoint
	var from []*checkpoint.Checkpoint
	if !turn(func() {
		if aw.work.checkpoints == nil {
			return
		}
		if k = aw.work.checkpoints[0]; aw.current.State() != nil && !slices.Contains(aw.checkpoints.Usable(), k) {
			from = aw.checkpoints.Latest(aw.checkpoints.That(func(other *checkpoint.Checkpoint) bool {
				return other == k || slices.Contains(aw.checkpoints.Usable(), other)
			}))
		}
	}) || k == nil {
		return
	}
	found := aw.checker.compareAside(turn, k)
	var next *mergedAhead
	if from != nil {
		next = aw.mergeAhead(turn, from)
	}
	turn(func() {
		k.Prepared, k.Match = true, found
		aw.tx.Mark(txn.Checkpoints | txn.Upkeep)
		aw.replica.Review()
		k.Prepared, k.Match = false, nil
		aw.install(next)
	})
}

// Outdate follows a change that makes the work in progress useless.
func (aw *Background) Outdate() { aw.work.epoch, aw.work.failed = aw.work.epoch+1, false }

// PutOff notes a checkpoint for which PutsOff holds.
func (aw *Background) PutOff(k *checkpoint.Checkpoint) {
	aw.work.checkpoints = append(aw.work.checkpoints, k)
}

// IsPutOff reports whether a checkpoint waits to be checked or merged.
func (aw *Background) IsPutOff(k *checkpoint.Checkpoint) bool {
	return slices.Contains(aw.work.checkpoints, k)
}

// ForgetPutOff comes before the checkpoints are chosen anew.
func (aw *Background) ForgetPutOff() { aw.work.checkpoints = nil }

// EndHurry follows each commit.
func (aw *Background) EndHurry() { aw.work.hurried = false }
