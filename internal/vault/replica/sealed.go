package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/servers"
)

// PartReader takes the pages and chunks of a copied slot, whose head is open. It reports whether no page was missing.
type PartReader func(a *servers.Abandoned, s *servers.Sealed, head *Mail) (whole bool)

// SetPartReader gives the one that a recovery uses. Only package exchange knows how parts are sealed.
func (r *Replica) SetPartReader(read PartReader) { r.readParts = read }

// SealedWriter returns the key that a head claims, if a sweep must copy its slot since it cannot read it.
// counterOf returns the counter of the slot's statement, if a device wrote it.
func (r *Replica) SealedWriter(a *servers.Abandoned, head []byte, counterOf func(format.DeviceID) uint64) (key format.PublicKey, counter uint64, must bool) {
	m, err := r.envelopes.Open(head)
	if err != nil || a.GivenUp || a.NoCopies || m.Unaddressed || m.Sender.Paired() {
		return key, 0, false
	}
	if head[0] < format.Version { // Nothing of format version 1 was called left, and no sweep reads it.
		return key, 0, false
	}
	if m.Sender == nil && r.unread.WasOwnKey(m.Key) { // The folder's earlier store has been handed over.
		return key, 0, false
	}
	if m.Sender == nil {
		// A head that opens says whose heir its writer is, unless the admissions did not fit.
		opened := r.envelopes.OpenUnderAnyKeys(head)
		return m.Key, 0, !r.places.IsHeard(m.Key, 0) && (opened == nil || !r.gate.ShowsDescent(opened))
	}
	counter = counterOf(m.Sender.ID)
	wanted := r.places.IsSwept(a, m.Sender) && !r.places.IsSpurned(m.Sender.ID) && !r.places.IsHeard(m.Key, counter)
	return m.Key, counter, wanted && r.envelopes.OpenSentBy(m.Sender, head) == nil
}

// openSealed holds the edits in the copies. No key of the paper's is kept, since it would open every later deposit.
// A copy that is still being fetched stays. One that the paper key does not open is of no use here, and leaves the doubt of a bound.
// The recovery has yet to remove anybody, so staying says whom it will keep.
func (r *Replica) openSealed(paper *crypt.Device, staying []*membership.Member) {
	a := &servers.Abandoned{Lost: true, Staying: map[format.DeviceID]bool{r.local.ID: true}}
	for _, m := range staying {
		a.Staying[m.ID] = true
	}
	copies, heads := slices.DeleteFunc(r.places.Sealed(), r.places.IsOfPeer), map[*servers.Sealed]*Mail{}
	for _, s := range copies {
		o, err := paper.Link.OpeningKey().Open(r.places.HomeSecret(), r.places.SealedHead(s))
		if m := (&Mail{Key: o.Sender}); err == nil && m.Parse(r.local.Vault, o.Version, o.Letter) == nil && m.Stated != nil && r.readParts != nil {
			r.findHeirs(a, m.ParsedActs)
			heads[s] = m
		}
	}
	var unopened []*servers.Sealed
	hasLed := r.places.WatchLeads()
	read, cut := map[*servers.Sealed]bool{}, map[format.PublicKey]bool{}
	for _, s := range copies {
		m := heads[s]
		if m == nil {
			unopened = append(unopened, s)
			continue
		}
		// The owner has asked for whatever is there, and it is only held. So a writer that nothing admits is read too.
		r.noteUnadmitted(a, m)
		if m.Sender = r.WriterOf(a, m.Claimed()); m.Sender == nil || m.Sender.LinkDH != m.Key || !isSweptHead(a, m) {
			unopened = append(unopened, s)
			continue
		}
		r.places.FollowEdition(m.Stated)
		r.takeLost(a, m.Sender.ID, slices.Concat(m.ParsedActs, m.ParsedRevisions))
		whole := r.readParts(a, s, m)
		if read[s] = s.IsWhole() || !r.places.IsCopying(); read[s] {
			wasCut, seen := cut[s.Writer]
			cut[s.Writer] = !whole && (wasCut || !seen)
		}
	}
	r.places.NoteUnsealed(a)
	r.places.DropSealed(func(s *servers.Sealed) bool { return read[s] || slices.Contains(unopened, s) })
	for _, s := range unopened {
		if s.Listed {
			r.places.NoteBound()
		}
	}
	for _, s := range copies {
		if read[s] && cut[s.Writer] {
			r.places.NoteBound()
		}
		// If the copies have named further servers, their writers may have later slots there.
		// A backup has no sweep to take such a lead, so its recovery's own must find the slot again.
		if read[s] && !hasLed() && (!r.local.Backup || !r.namesOtherServers(heads[s])) && !slices.ContainsFunc(r.places.Sealed(), func(o *servers.Sealed) bool { return o.Writer == s.Writer }) {
			counter := heads[s].Stated.Counter
			if s.Counter == 0 { // A slot does not show an unknown writer's counter.
				counter = format.AllCounters
			}
			r.places.NoteHeard(s.Writer, counter) // The recovery's own sweep must not copy the slot again.
		}
	}
}

func (r *Replica) namesOtherServers(head *Mail) bool {
	return slices.ContainsFunc(head.ParsedActs, func(a *format.Revision) bool { return a.Kind == format.Servers && r.trust.Get(a.Hash) == nil })
}

// HasUnopenedFinds reports whether a sweep has stored a slot or an edit that this device cannot open. Its folder may have the only copy.
func (r *Replica) HasUnopenedFinds() bool {
	return r.places.SealedWriters() > 0 || slices.ContainsFunc(r.carried.Orphans(), func(o carried.Entry) bool { return o.Lost && o.Waiting })
}
