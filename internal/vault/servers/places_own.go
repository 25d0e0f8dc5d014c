package servers

import (
	"errors"
	"slices"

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
}

// EndedOwnServers returns those that some peer may still use.
func (pl *Places) EndedOwnServers() (ended []EndedOwn) {
	roster, inForce := pl.trust.Roster(), pl.OwnServers()
	for _, p := range pl.peers.All() {
		for _, act := range pl.latestOffers(func(a *format.Revision) bool { return pl.peers.Confirmed(p, a) }) {
			signer := roster.Get(act.Author)
			if signer == nil || slices.ContainsFunc(inForce, func(o Own) bool { return o.Act == act }) || slices.ContainsFunc(ended, func(e EndedOwn) bool { return e.Act == act }) {
				continue
			}
			later := slices.DeleteFunc(roster.Of(format.Serve), func(a *format.Revision) bool { return a.Author != act.Author || a.Ref().Compare(act.Ref()) <= 0 })
			ends := slices.Concat(later, roster.Against(signer))
			mayUse := func(p *peers.Peer) bool { return pl.peers.Confirmed(p, act) && !pl.confirmedAny(p, ends) }
			if len(ends) == 0 || !mayUse(p) {
				continue
			}
			if own, ok := ownOf(act); ok {
				ended = append(ended, EndedOwn{own, mayUse})
			}
		}
	}
	return append(ended, pl.lastResorts(inForce)...)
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

// AnnounceOwn tells the owner of an offer, unless it only moves servers that its device has just before offered.
func (pl *Places) AnnounceOwn(rev *format.Revision) {
	own, ok := ownOf(rev)
	if !ok || !pl.trust.Roster().Get(rev.Author).Paired() || len(pl.trust.Roster().Members) <= 2 {
		return
	}
	var known []wire.Server
	for _, act := range pl.latestOffers(func(a *format.Revision) bool { return a.Author == rev.Author && a.Seq < rev.Seq }) {
		if before, ok := ownOf(act); ok {
			known = slices.Concat(before.Relays, before.Mailboxes)
		}
	}
	isNew := func(s wire.Server) bool {
		return !slices.ContainsFunc(known, func(o wire.Server) bool { return o.Key == s.Key })
	}
	if slices.ContainsFunc(slices.Concat(own.Relays, own.Mailboxes), isNew) {
		pl.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: format.Serve.String()})
	}
}
