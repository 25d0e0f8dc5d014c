package core_test

import "testing"

// state has the device sign a statement, and returns its counter and whether that took a write.
func (m *member) state() (counter uint64, wrote bool) {
	m.Replica.Restate()
	return m.Replica.Statements.Last().Counter, len(m.flush().Writes) > 0
}

// A save ends the lease of counters. The next lease goes to disk with that save, and keeps both of a lease's promises.
func TestAStatementAfterASaveNeedsNoWrite(t *testing.T) {
	_, d := newRig(t, 2)
	a := d[0]
	a.state()
	older := a.copy()
	a.put("bank")
	a.flush()
	counter, wrote := a.state()
	if wrote {
		t.Error("the statement took a write of its own")
	}
	if counter <= older.Replica.Rollback.Counter() {
		t.Error("a disk from before the save has leased the statement's counter, so no echo would show that it is behind")
	}
	restarted := a.copy()
	if next, wrote := restarted.state(); next <= counter || !wrote {
		t.Errorf("after a crash the counter goes from %d to %d, and a write is %t", counter, next, wrote)
	}
}
