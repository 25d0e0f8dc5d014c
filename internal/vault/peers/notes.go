package peers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
)

// Only this package writes a Peer. This file has the changes that do not come from its statement, but from its letters,
// the roster and the mailboxes. Whoever makes one marks the state as unsaved, if it matters.

// SetMember follows a change to the roster.
func (p *Peer) SetMember(m *membership.Member) { p.Member = m }

// Blank stands for a reader that has nothing, and does not know this device.
func Blank() *Peer {
	p := Asker(new(format.SignedStatement), nil)
	p.Stranger = true
	return p
}

// NoteStranger says that it has shown that it does not know this device.
func (p *Peer) NoteStranger() { p.Stranger = true }

// NoteForgetting says that a bundle of its was not for this device.
func (p *Peer) NoteForgetting() { p.Forgot = true }

// NoteKnowing undoes those two.
func (p *Peer) NoteKnowing() { p.Stranger, p.Forgot = false, false }

// SetWants takes what its letter with some counter asks for, and reports whether the chunks or hints have changed.
func (p *Peer) SetWants(counter uint64, wants []format.Hash, hints []format.Ref, lacks local.LackingChunks) (changed bool) {
	changed = !slices.Equal(p.Wants, wants) || !slices.Equal(p.Hints, hints)
	if p.AsOf, p.Lacks, p.Unasking = counter, lacks, 0; changed {
		p.Wants, p.Hints = wants, hints
	}
	return changed
}

// NoteUnasking says that that letter asked for nothing beyond its statement.
func (p *Peer) NoteUnasking() { p.Unasking = p.AsOf }

// NoteSupplied says that that letter asked for no chunk held here.
func (p *Peer) NoteSupplied() { p.Supplied = p.AsOf }

// NoteRotted sets Rotted, and reports whether that has changed it.
func (p *Peer) NoteRotted(rotted bool) (changed bool) {
	changed, p.Rotted = p.Rotted != flag(rotted), flag(rotted)
	return changed
}

// NoteUnopened says that a deposit of its was not for this device's keys.
func (pl *List) NoteUnopened(p *Peer, counter uint64) {
	p.Unopened, p.UnopenedAt = counter, pl.local.Wall
}

// NoteForgetful is the same for one that it left after a restore. next is this device's next counter.
func (p *Peer) NoteForgetful(counter, next uint64, now int64) {
	p.Forgetful, p.ForgetfulAt, p.ForgetfulWall = counter, next, now
}

// NoteDeposit says that it has left a statement for this folder, and did not find itself restored.
func (p *Peer) NoteDeposit() { p.Deposited = true }

// Each of these changes the fields of its name, which have the comments.

func (p *Peer) SetRelease(name string)             { p.Release = name }
func (p *Peer) SetKnownEdition(n uint64)           { p.KnownEdition = n }
func (p *Peer) SetHandovers(n uint8)               { p.Handovers = n }
func (p *Peer) SetOutsiders(said format.Outsiders) { p.Outsiders = said }
func (p *Peer) SetAsks(asks bool)                  { p.Asks = asks }
func (p *Peer) SetRefills(refills bool)            { p.Refills = refills }
func (p *Peer) SetRoute(route string)              { p.Route = route }
func (p *Peer) SetWaitsFor(counter uint64)         { p.WaitsFor = counter }
func (p *Peer) SetSpared(pos uint64)               { p.Spared = pos }
func (v *Versions) SetWrote(version uint8)         { v.Wrote = version }
func (v *Versions) SetWroteBody(version uint8)     { v.WroteBody = version }
func (v *Versions) SetOldEdits(n int)              { v.OldEdits = n }
func (v *Versions) SetOldActs(pos uint64)          { v.OldActs = pos }

// NoteSureness comes before a statement is taken. sure says that the peer had read its own slots when it sent that.
// owed says that it knew of a restore.
func (p *Peer) NoteSureness(sure, owed bool) {
	if p.OwesSlots = owed; sure {
		p.UnsureFrom = 0
	} else if p.UnsureFrom == 0 {
		p.UnsureFrom = p.Stated.Counter + 1
	}
}
