package servers

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/peers"
)

// The owner's own servers are used beside the vault's list. Each device speaks only for those that it offers, and only while
// it is paired. So no offer supersedes another device's, or the list, and a thief's ends with his removal.

// maxOwn bounds the servers of one offer, since all are kept open.
const maxOwn = 4

var errOwn = errors.New("a device can offer up to four servers, in 4 KiB")

// Own is the servers that one act offers.
type Own struct {
	*serverlist.List
	Act *format.Revision
}

// OwnBody returns the body of the act that offers a list's servers. All else in the list is left out.
func OwnBody(list *serverlist.List) ([]byte, error) {
	count := len(list.Relays) + len(list.Mailboxes)
	body := (&serverlist.List{Relays: list.Relays, Mailboxes: list.Mailboxes}).Marshal()
	if count > maxOwn || len(body) > format.MaxServe {
		return nil, errOwn
	} else if count == 0 {
		return nil, nil
	}
	return body, nil
}

// ownOf reports false if the act offers nothing, or more than it may.
func ownOf(act *format.Revision) (Own, bool) {
	list, err := serverlist.Parse(act.Raw.Body)
	if err != nil || len(list.Relays)+len(list.Mailboxes) > maxOwn {
		return Own{}, false
	}
	return Own{&serverlist.List{Relays: list.Relays, Mailboxes: list.Mailboxes}, act}, true
}

// latestOffers returns each device's last Serve act of those that pass, in order of device.
func (pl *Places) latestOffers(pass func(*format.Revision) bool) []*format.Revision {
	acts := slices.DeleteFunc(pl.trust.Roster().Of(format.Serve), func(a *format.Revision) bool { return !pass(a) })
	slices.SortFunc(acts, func(a, b *format.Revision) int {
		if a.Author != b.Author {
			return a.Author.Compare(b.Author)
		}
		return b.Ref().Compare(a.Ref())
	})
	return slices.CompactFunc(acts, func(a, b *format.Revision) bool { return a.Author == b.Author })
}

// OwnServers returns the offers that are in force.
func (pl *Places) OwnServers() (offers []Own) {
	for _, act := range pl.latestOffers(func(a *format.Revision) bool { return pl.trust.Roster().Get(a.Author).Paired() }) {
		if own, ok := ownOf(act); ok {
			offers = append(offers, own)
		}
	}
	return offers
}

// EndedOwn is an offer that has been replaced, or whose device is out.
type EndedOwn struct {
	Own
	// MayUse reports whether a peer has yet to hear that. It may know no other server.
	MayUse func(*peers.Peer) bool
	// Secrets are those under which it is used. A removed device's server must not see the vault's new place.
	Secrets []crypt.Secret

	lapsed bool
}

// EndedOwnServers returns those that some peer may still use.
func (pl *Places) EndedOwnServers() []EndedOwn {
	if len(pl.trust.Roster().Of(format.Serve)) == 0 {
		return nil
	}
	inForce := pl.OwnServers()
	ended := slices.Concat(pl.statedOffers(), pl.skippedOffers(inForce), pl.lastResorts(inForce))
	for i, e := range ended {
		ended[i].List, ended[i].Secrets = withLaterAddresses(e.List, pl.AllServers()), []crypt.Secret{pl.secret}
		if pl.trust.Roster().Get(e.Act.Author).Paired() {
			ended[i].Secrets = pl.presentAndHome()
		}
	}
	return ended
}

// endsOf returns the acts by which an offer is no longer in force.
func (pl *Places) endsOf(act *format.Revision) []*format.Revision {
	roster := pl.trust.Roster()
	later := slices.DeleteFunc(roster.Of(format.Serve), func(a *format.Revision) bool { return a.Author != act.Author || a.Ref().Compare(act.Ref()) <= 0 })
	if signer := roster.Get(act.Author); signer != nil && !signer.Paired() {
		return append(later, roster.Against(signer)...)
	}
	return later
}

// wasInForce reports whether an offer was made before its device went out of the vault, as far as the removals' numbers show.
func (pl *Places) wasInForce(act *format.Revision) bool {
	m := pl.trust.Roster().Get(act.Author)
	if m == nil {
		return false
	}
	for i := range m.Removals {
		if !isBeforeCut(act, m.CutOf(i)) {
			return false
		}
	}
	return m.Paired() || len(m.Removals) > 0
}

// isBeforeCut goes by numbers. The graph could tell more exactly, but the revisions that it needs may be yet to come by this very server.
func isBeforeCut(act *format.Revision, cut format.Cut) bool {
	return slices.ContainsFunc(cut.Tips, func(tip format.Ref) bool { return act.Seq < tip.Seq || act.Ref() == tip })
}

// statedOffers returns the ended offers that are the last which some peer has confirmed.
func (pl *Places) statedOffers() (ended []EndedOwn) {
	for _, p := range pl.peers.All() {
		for _, act := range pl.latestOffers(func(a *format.Revision) bool { return pl.peers.Confirmed(p, a) }) {
			if pl.trust.Roster().Get(act.Author) == nil || slices.ContainsFunc(ended, func(e EndedOwn) bool { return e.Act == act }) {
				continue
			}
			ends := pl.endsOf(act)
			mayUse := func(p *peers.Peer) bool { return pl.peers.Confirmed(p, act) && !pl.confirmedAny(p, ends) }
			if own, ok := ownOf(act); ok && len(ends) > 0 && mayUse(p) {
				ended = append(ended, EndedOwn{Own: own, MayUse: mayUse})
			}
		}
	}
	return ended
}

// skippedOffers returns the latest few of the ended offers that a peer with no list may have taken since its last statement.
// One that only gave another address to the mailboxes of an offer in force is the same site.
func (pl *Places) skippedOffers(inForce []Own) (ended []EndedOwn) {
	offers, needs := pl.trust.Roster().Of(format.Serve), pl.needsOwnServers(pl.statedLists())
	for _, act := range pl.trust.LatestFirst(slices.DeleteFunc(slices.Clone(offers), func(a *format.Revision) bool { return !pl.wasInForce(a) })) {
		mayUse := func(p *peers.Peer) bool { return needs(p) && pl.confirmedAny(p, offers) }
		if len(ended) == RecentLists || !pl.peers.Any(func(p *peers.Peer) bool { return !pl.peers.Confirmed(p, act) && mayUse(p) }) {
			continue
		}
		own, ok := ownOf(act)
		if ends := pl.endsOf(act); ok && len(ends) > 0 && len(own.Mailboxes) > 0 && !slices.ContainsFunc(inForce, own.hasMailboxesOf) {
			ended = append(ended, EndedOwn{Own: own, MayUse: func(p *peers.Peer) bool { return mayUse(p) && !pl.confirmedAny(p, ends) }})
		}
	}
	return ended
}

func (o Own) hasMailboxesOf(other Own) bool {
	return slices.EqualFunc(o.Mailboxes, other.Mailboxes, func(a, b wire.Server) bool { return a.Key == b.Key })
}

// AllServers returns the list in use together with the owner's own servers, or nil if there is none of either.
// It is for finding a server, and for meeting a newcomer.
func (pl *Places) AllServers() *serverlist.List {
	list, offers := pl.editions.Servers(), pl.OwnServers()
	if offers == nil {
		return list
	}
	all := new(serverlist.List)
	if list != nil {
		all = list.Clone()
	}
	add := func(role wire.Role, to *[]wire.Server, own Own) {
		for _, s := range own.Servers(role) {
			if _, listed := all.Find(role, s.Key); !listed {
				*to = append(*to, s)
			}
		}
	}
	for _, own := range offers {
		add(wire.Relay, &all.Relays, own)
		add(wire.Mailbox, &all.Mailboxes, own)
	}
	return all
}

// AnnounceOwn tells the owner of the servers that an offer adds or takes away. It says nothing if that only moves them.
func (pl *Places) AnnounceOwn(rev *format.Revision) {
	if !pl.trust.Roster().Get(rev.Author).Paired() || len(pl.trust.Roster().Members) <= 2 {
		return
	}
	var known []wire.Server
	for _, act := range pl.latestOffers(func(a *format.Revision) bool { return a.Author == rev.Author && a.Seq < rev.Seq }) {
		known = offeredBy(act)
	}
	report := func(detail string, some, others []wire.Server) {
		isNew := func(s wire.Server) bool {
			return !slices.ContainsFunc(others, func(o wire.Server) bool { return o.Key == s.Key })
		}
		if slices.ContainsFunc(some, isNew) {
			pl.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: detail})
		}
	}
	report(format.Serve.String(), offeredBy(rev), known)
	report(findings.OfferEnded, known, offeredBy(rev)) // A stolen device can sign that while it is locked.
}

func offeredBy(act *format.Revision) []wire.Server {
	if own, ok := ownOf(act); ok {
		return slices.Concat(own.Relays, own.Mailboxes)
	}
	return nil
}
