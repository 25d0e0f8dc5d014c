package peering

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/txn"
)

// Statements drafts one device's statements.
type Statements struct {
	*shared
	beacon time.Duration

	last  *format.SignedStatement
	reach uint8
	// persistent is nil outside a browser.
	persistent func() bool
}

// Draft returns what a statement would say now, apart from its stamp.
func (dr *Statements) Draft() format.Statement {
	s := format.Statement{
		Device: dr.local.ID, Counter: dr.rollback.Counter(), Time: dr.local.Wall,
		Restored: !dr.local.IsSound() && !dr.joining.tipsShowJoining(), Reach: dr.reach,
		Acts: uint32(dr.trust.Count()), Roster: dr.trust.Roster().Digest,
		Bases: content.DigestsOf(dr.checkpoints.BasesByNeed()), Uses: content.DigestsOf(dr.checkpoints.Active()), Holes: dr.checkpoints.Holes().Digest, Reads: format.Protocol,
		Edition: dr.editions.Serial(),
	}
	if dr.persistent != nil && dr.persistent() {
		s.Reads |= format.Persistent
	}
	s.Beacon = uint32(dr.beacon / time.Minute)
	for _, m := range dr.trust.Roster().Members {
		row := format.Row{Device: m.ID, Gap: dr.wanted.Gap(m.ID), Hole: dr.checkpoints.Holes().Highest[m.ID]}
		for _, t := range dr.local.Graph.Tips(m.ID) {
			row.Tips = append(row.Tips, format.Tip{Seq: t.Seq, Hash: t.Hash})
		}
		if p := dr.peers.Get(m.ID); p != nil {
			row.Echo, row.EchoTime, row.EchoStamp = p.Stated.Counter, p.Stated.Time, p.Stated.Stamp
			row.Diverged = p.Diverged
		} else if row.Tips == nil && (!m.Paper || row.Gap == 0) && (m.ID != dr.local.ID || !dr.joining.MustSayJoined()) {
			// The paper key writes no edits, so its row is always free to carry BaseGap.
			// An empty row about this device says that it has joined, which it can do while locked.
			continue
		}
		s.Rows = append(s.Rows, row)
	}
	dr.trust.LeaveOutRetired(&s)
	return s
}

// AlwaysOn reports whether its statements promise a beacon.
func (dr *Statements) AlwaysOn() bool { return dr.beacon != 0 }

// Outdate makes the next statement a new one, with a fresh counter, time and echoes.
func (dr *Statements) Outdate() { dr.local.Tx.Mark(txn.Statement) }

// Due reports whether the last statement will not do.
func (dr *Statements) Due() bool { return dr.last == nil || dr.local.Tx.Has(txn.Statement) }

// NoteSigned takes the statement that has been made of a Draft.
func (dr *Statements) NoteSigned(s *format.SignedStatement) {
	dr.last = s
	dr.local.Tx.Clear(txn.Statement)
}

// Last returns the latest statement signed since the device started, or nil.
func (dr *Statements) Last() *format.SignedStatement { return dr.last }

// ForgetLast follows new keys, which have signed none.
func (dr *Statements) ForgetLast() { dr.last = nil }

// Reach returns what SetReach was last given.
func (dr *Statements) Reach() uint8 { return dr.reach }

// SetReach has later statements say how far down the ranks of servers the device has had to go.
func (dr *Statements) SetReach(reach uint8) { dr.reach = reach }

// AskPersistent has later statements say whether the browser keeps the device's storage.
func (dr *Statements) AskPersistent(persistent func() bool) { dr.persistent = persistent }
