package replica

import (
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/txn"
)

// UpkeepDue reports whether something has changed that may call for Upkeep.
func (r *Replica) UpkeepDue() bool {
	return r.tx.Has(txn.Upkeep) || r.atticIsDue() || r.readyForUpkeep() != r.wasInformed || r.outlook() != r.lastOutlook || r.provisionalEnds()
}

// readyForUpkeep reports whether the device has heard enough to erase history or write a checkpoint, if either is waiting.
func (r *Replica) readyForUpkeep() bool {
	if r.author != nil && (r.longEnough() || r.oldErasable()) {
		return r.informed() && r.heardSinceDue() && !r.peers.Any(r.expectsRevisionsOf)
	}
	return r.checkpoints.AnyUnerased() && r.informed()
}

// RequestUpkeep makes Upkeep due, as the passing of time does.
func (r *Replica) RequestUpkeep() { r.tx.Mark(txn.Upkeep) }

// Upkeep does what changes have made due: it erases history, and signs keeps and grants. While
// revisions are being fetched it grants nothing, since those may hold the same grants. It reports
// whether something waits only for time to pass.
func (r *Replica) Upkeep(fetching bool) (waiting bool) {
	r.waiting = false
	r.review()
	if r.state.Joining != nil && r.arrived() && r.awaitedSeals() == 0 {
		r.state.Joining = nil
		r.tx.Mark(txn.Records | txn.State)
		if r.mustSayJoined() {
			r.advanced() // Only a new statement shows peers that it has joined.
		}
	}
	r.noteVersions()
	r.findings.Resolve(findings.Equivocation, r.trust.Roster().Paper.ID) // Earlier releases raised it.
	// A restored device would sign under a number that it has used before.
	if !r.IsRestored() {
		r.signKeeps(nil)
	}
	r.endProvisional()
	r.review()
	r.reportErased()
	r.copyGenuine()
	r.repeatToldPurges()
	r.holdInvalidatedPurges()
	r.searchGivenUp()
	r.searchOldValues()
	r.upgradeLine()
	r.tx.Fail(r.reserveOldRestores())
	if !r.aside.holdsUpErasing() {
		r.eraseHistory()
		r.shedSnapshots()
	}
	r.expireAttic()
	r.forgetEarlierKeys()
	r.timeHoles()
	r.waiting = r.waiting || r.state.Joining != nil
	if r.waiting {
		r.keepAge()
	}
	// Reads begin when joining ends, and must not show values that the folder had already replaced.
	r.handOver(r.asSelf())
	if r.writable() == nil && !fetching && !r.IsRestored() {
		r.moveOn()
		r.tx.Fail(r.shareKeys(false))
		r.signSettle()
		r.lookUnderStalled()
		r.countRecords()
		if r.checkpointDue() {
			r.cfg.Observer.CheckpointDue()
		}
	}
	r.wasInformed, r.lastOutlook = r.readyForUpkeep(), r.outlook()
	r.tx.Clear(txn.Upkeep)
	return r.waiting
}
