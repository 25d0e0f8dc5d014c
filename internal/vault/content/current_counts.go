package content

// TakeCounts remembers the counts that Status shows while locked. The records must be merged.
func (cr *Current) TakeCounts() {
	cr.noteMove(cr.records)
	if newer, rivals := cr.records.NewerCount(), cr.records.RivalCount(); newer != cr.state.Newer || rivals != cr.state.Rivals {
		cr.state.Newer, cr.state.Rivals = newer, rivals
		cr.observer.Unsaved(false)
	}
	if _, conflicts, held := cr.records.Counts(); conflicts != cr.state.Conflicts || held != cr.state.Held || cr.state.Uncounted {
		cr.state.Conflicts, cr.state.Held, cr.state.Uncounted = conflicts, held, false
		cr.observer.Unsaved(false)
	}
}

// Rivals counts the records whose path gives another, as the records last showed.
func (cr *Current) Rivals() int {
	if cr.Merged() {
		return cr.State().RivalCount()
	}
	return cr.state.Rivals
}

// DoubtCounts notes whether they may have changed.
func (cr *Current) DoubtCounts(changed bool) { cr.state.Uncounted = cr.state.Uncounted || changed }

// ForgetHeld follows an act after which the last count of held values may be too high.
func (cr *Current) ForgetHeld() { cr.state.Held = 0 }

// KeepingCounts runs a change that drops the records, but alters nothing in them.
func (cr *Current) KeepingCounts(change func()) {
	uncounted := cr.state.Uncounted
	change()
	cr.state.Uncounted = uncounted
}
