package repair

// Earlier releases kept ten old values of a field in a snapshot, and a snapshot that is written over holes has none of
// theirs. A device that still has such values, in edits or in an older snapshot, adds them to its records and writes a
// checkpoint with them. Only an unlocked device can tell whether it has any, so one that may erases nothing until then.

// SearchOldValues works out whether this device owes the vault a checkpoint with such values. If not, it may erase.
func (rp *Repairer) SearchOldValues() {
	if rp.basis.OweOldValues(false); !rp.checkpoints.MayRegain() || !rp.canCopy() || len(rp.checkpoints.Provisional()) > 0 || rp.lineage.StartsFromRot(rp.checkpoints.Active()) {
		return
	}
	state, unreadable, err := rp.reader.Replay(rp.checkpoints.Active(), rp.lineage.Outside(rp.checkpoints.Active()), rp.checkpoints.Applier())
	if err != nil {
		return
	}
	if rp.basis.OweOldValues(rp.reader.RegainOldValues(state)); rp.basis.OwesOldValues() || unreadable > 0 {
		return
	}
	for _, k := range rp.checkpoints.Active() {
		k.HasOldValues = true
		rp.checkpoints.Save(k)
	}
}
