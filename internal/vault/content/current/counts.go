package current

// TakeCounts remembers the counts that Status shows while locked. The records must be merged.
func (cr *Records) TakeCounts() {
	cr.noteMove(cr.records)
	if newer := cr.records.NewerCount(); newer != cr.state.Newer {
		cr.state.Newer = newer
		cr.observer.Unsaved(false)
	}
	if _, conflicts, held := cr.records.Counts(); conflicts != cr.state.Conflicts || held != cr.state.Held || cr.state.Uncounted {
		cr.state.Conflicts, cr.state.Held, cr.state.Uncounted = conflicts, held, false
		cr.observer.Unsaved(false)
	}
}

// DoubtCounts notes whether they may have changed.
func (cr *Records) DoubtCounts(changed bool) { cr.state.Uncounted = cr.state.Uncounted || changed }

// ForgetHeld follows an act after which the last count of held values may be too high.
func (cr *Records) ForgetHeld() { cr.state.Held = 0 }

// KeepingCounts runs a change that drops the records, but alters nothing in them.
func (cr *Records) KeepingCounts(change func()) {
	uncounted := cr.state.Uncounted
	change()
	cr.state.Uncounted = uncounted
}
