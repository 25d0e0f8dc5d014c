package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// An author leaves its edits where its peers last said they were. A backup is no peer, and an old disk has said more than it knows.
// So the vault may have moved on from every site that such a device has. But the slots there say where to.

// Leads is what swept slots have said of servers that this device does not know.
type Leads struct {
	Lists []Lead `cbor:"1,keyasint,omitempty"`
	// TooMany says that some lists were left out.
	TooMany bool `cbor:"2,keyasint,omitempty"`
	// Edition is the latest that a writer has stated, of the list that the act EditionOf has set.
	Edition   uint64      `cbor:"3,keyasint,omitempty"`
	EditionOf format.Hash `cbor:"4,keyasint,omitzero"`
	// Unfetched says that the publisher has not answered since a recovery from a backup. No slot need say that the vault has moved on by an edition.
	Unfetched bool `cbor:"5,keyasint,omitempty"`
}

// Lead is the site at home of a list or an offer. Whatever was called left lies there, and the whole list would be too large to keep.
type Lead struct {
	Act     format.Hash   `cbor:"1,keyasint"`
	Six     []wire.Server `cbor:"2,keyasint"`
	Anchors []wire.Server `cbor:"3,keyasint,omitempty"`
	// Time is the act's, and After names the lists that it has replaced.
	Time  int64         `cbor:"4,keyasint"`
	After []format.Hash `cbor:"5,keyasint,omitempty"`
}

// takesLeads is false for a device that has kept up. It has no need to open a server that a thief may have named.
func (a *Abandoned) takesLeads() bool {
	return !a.GivenUp && (a.Writer != format.DeviceID{} || a.Own)
}

// FollowServers adds the site of a Servers or Serve act that a swept slot has. Nothing else is taken from it, since a thief may have signed it.
func (pl *Places) FollowServers(act *format.Revision) {
	a := pl.sweep()
	if a == nil || !a.takesLeads() || a.Leads.TooMany || slices.ContainsFunc(a.Leads.Lists, func(l Lead) bool { return l.Act == act.Hash }) {
		return
	}
	list, err := serverlist.ParseWritten(act.Raw.Body)
	if err != nil || len(list.Mailboxes) == 0 {
		return
	}
	if a.Leads.TooMany = len(a.Leads.Lists) == maxPastLists; !a.Leads.TooMany {
		rank := pl.secret.Derive("rank")
		eras, honest := list.Eras(rank), list.InService().Without(wire.Mailbox, func(s wire.Server) bool { return pl.Convicted(s.Key) })
		a.Leads.Lists = append(a.Leads.Lists, Lead{
			Act: act.Hash, Six: honest.Rank(rank, wire.Mailbox, mailboxesOfASite), Anchors: eras[len(eras)-1].Anchors,
			Time: act.Time, After: slices.Clone(act.Op.After[:min(len(act.Op.After), maxPastLists)]),
		})
	}
	pl.reopen(a)
}

// mailboxesOfASite is how many of a list's take deposits.
const mailboxesOfASite = 6

// FollowEdition takes the edition that a swept slot states. Until this device has one as late, it cannot name every site:
// even beside anchors, attachments lie only in the six of their author's edition.
func (pl *Places) FollowEdition(s *format.SignedStatement) {
	a, own := pl.sweep(), pl.editions.Serial()
	if a == nil || own == 0 || a.GivenUp || s.Edition <= max(own, a.Leads.Edition) {
		return
	}
	// Another list's serials say nothing of this one's.
	if acts, _ := pl.trust.PinnedLists(1); pl.peers.Confirmed(peers.Asker(s, nil), acts[0]) {
		a.Leads.Edition, a.Leads.EditionOf = s.Edition, acts[0].Hash
		pl.reopen(a)
	}
}

// AwaitPublisher follows a recovery from a backup.
func (pl *Places) AwaitPublisher() {
	if fetch, follows := pl.editions.Fetch(); follows && len(fetch.URLs) > 0 && pl.sweep() != nil {
		pl.sweep().Leads.Unfetched = true
	}
}

// AwaitsEdition reports whether a sweep needs a later edition than the one in use.
func (pl *Places) AwaitsEdition() bool {
	a := pl.sweep()
	return a != nil && !a.GivenUp && pl.lacksEditionFor(a)
}

func (pl *Places) lacksEditionFor(a *Abandoned) bool {
	return a.Leads.EditionOf == pl.editions.Current().Act && a.Leads.Edition > pl.editions.Serial()
}

// WatchLeads returns a test of whether the sweep has taken any further one since.
func (pl *Places) WatchLeads() func() bool {
	a := pl.sweep()
	if a == nil {
		return func() bool { return false }
	}
	before := a.Leads
	return func() bool { return len(a.Leads.Lists) != len(before.Lists) || a.Leads.Edition != before.Edition }
}

// reopen follows word of a further site.
func (pl *Places) reopen(a *Abandoned) {
	a.Read, a.Enough = false, false
	pl.sweeps++
	pl.local.Tx.Mark(txn.State)
}

func (p *past) addLeads() {
	leads := p.of.Leads
	p.whole = p.whole && !leads.TooMany && !p.lacksEditionFor(p.of)
	for _, l := range leads.Lists {
		endedLongAgo := func(o Lead) bool { return slices.Contains(o.After, l.Act) && o.Time <= p.weekBefore }
		if !slices.ContainsFunc(leads.Lists, endedLongAgo) {
			p.sites = append(p.sites, PastSite{Site{Secret: p.secret, List: &serverlist.List{Mailboxes: l.Six}, Anchors: l.Anchors, Ended: true}, true})
		}
	}
}
