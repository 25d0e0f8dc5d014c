package replica

// UpkeepDue reports whether something has changed that may call for Upkeep.
func (r *Replica) UpkeepDue() bool { return r.chores }

// RequestUpkeep makes Upkeep due, as the passing of time does.
func (r *Replica) RequestUpkeep() { r.chores = true }

// Upkeep does what changes have made due: it erases history, and signs keeps and grants. While
// revisions are being fetched it grants nothing, since those may hold the same grants. It reports
// whether something waits only for time to pass.
func (r *Replica) Upkeep(fetching bool) (waiting bool) {
	r.waiting = false
	r.adoptCheckpoints()
	if r.state.Joining != nil && r.arrived() {
		r.state.Joining, r.out.Changed, r.mustSave = nil, true, true
	}
	r.signKeeps(nil)
	if r.writable() == nil && !fetching {
		r.fail(r.shareKeys(false))
		r.handOver(r.asSelf())
		r.signSettle()
		if r.state.Purge != 0 {
			r.cfg.Observer.CheckpointDue()
		}
	}
	r.chores = false
	return r.waiting
}
