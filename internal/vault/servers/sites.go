package servers

import (
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
)

// This file is the one answer to where an edit may lie. An author calls an edit left once enough mailboxes have it in every site
// that joins it to a peer which lacks the edit, and a reader reads enough of the same sites. Which connections are worth keeping
// open is another question, and package routes may never answer it by leaving a site out. See journal/one-list-of-sites.md.

// Site is one set of mailboxes, under the names that one secret gives a vault there.
type Site struct {
	Secret crypt.Secret
	// List is a server list, an edition of one, or an offer of the owner's own servers. The first six that Secret ranks take deposits.
	List *serverlist.List
	// Anchors count in place of those six, if there are any.
	Anchors []wire.Server
	// Own says that List is an offer. Replaced says that the owner has since set other servers, and Ended that too, or that a
	// later edition has other anchors or is known at all.
	Own, Replaced, Ended bool
	// EndedAt is a time of day no earlier than that end.
	EndedAt int64
	// Present says that this device counts it with a peer that knows all that it does, leaving home aside. Its own slots are there.
	Present bool
	// Joins reports whether a peer may leave its news there, or look there for this device's. It is nil in a PastSite.
	Joins func(*peers.Peer) bool

	act *format.Revision
	// since returns the earliest serial of the act's editions that a peer may be on.
	since func(*peers.Peer) uint64
}

// Sites returns where this device and its peers may leave news for each other. The first is its present one. They hold for as long
// as EarlierLists does.
//
// Each is there under the present secret and at home, since either device may have moved on by a removal of which the other has not heard.
// So whatever has been called left lies at home too.
func (pl *Places) Sites() []Site {
	stated := pl.statedLists()
	listed, offered := pl.listedSites(stated), pl.offeredSites(stated)
	list, sites := pl.editions.Servers(), slices.Concat(listed, offered)
	if list == nil || len(list.Relays)+len(list.Mailboxes) == 0 {
		sites = slices.Concat(offered, listed)
	}
	present, _ := pl.Rendezvous()
	for i, s := range sites {
		sites[i].Present = i == 0 || s.Secret == present && !s.Ended && (!s.Own || list == nil || len(list.Mailboxes) == 0)
	}
	return sites
}

func (pl *Places) presentAndHome() []crypt.Secret {
	present, _ := pl.Rendezvous()
	return slices.Compact([]crypt.Secret{present, pl.secret})
}

func (pl *Places) listedSites(stated func(*peers.Peer) *format.Revision) (sites []Site) {
	acts, lists := pl.ServerLists(1)
	if acts == nil {
		return nil
	}
	add := func(s Site, keepsAnchors bool) {
		for _, s.Secret = range pl.presentAndHome() {
			if keepsAnchors {
				sites = append(sites, s.byEra()...)
			} else {
				sites = append(sites, s)
			}
		}
	}
	add(Site{List: lists[0], Joins: func(*peers.Peer) bool { return true }, act: acts[0], since: earliestSerial(acts[0], lists[0], stated)}, true)
	earlier, _ := pl.EarlierLists()
	for _, l := range earlier {
		add(Site{List: l.List, Replaced: l.Replaced != nil, Ended: true, EndedAt: l.endedAt, Joins: l.joins, act: l.act, since: l.Since}, l.keepsAnchors)
	}
	return sites
}

// byEra returns a site for each set of anchors that its list has had, the latest first. Of two devices, the one on the later edition
// counts every era since the edition that the other last stated. So they always count one set in common.
func (s Site) byEra() (sites []Site) {
	for _, era := range erasOf(s) {
		site := s
		site.Anchors, site.Ended = era.Anchors, s.Ended || era.until != 0
		site.EndedAt = max(s.EndedAt, int64(min(era.until, math.MaxInt64))) // A serial never precedes its signing.
		site.Joins = func(p *peers.Peer) bool { return s.Joins(p) && (era.until == 0 || era.until > s.since(p)) }
		sites = append(sites, site)
	}
	return sites
}

// era is a serverlist.Era with the serial at which the next began, or with zero if it is the last.
type era struct {
	serverlist.Era
	until uint64
}

func erasOf(s Site) (eras []era) {
	var until uint64
	for _, e := range slices.Backward(s.List.Eras(s.Secret.Derive("rank"))) {
		eras, until = append(eras, era{e, until}), e.From
	}
	return eras
}

// offeredSites returns those on the owner's own servers. Two devices that both have a list with mailboxes count none of these,
// so that a NAS which is out of reach fails nobody.
func (pl *Places) offeredSites(stated func(*peers.Peer) *format.Revision) (sites []Site) {
	offers := pl.trust.Roster().Of(format.Serve)
	if len(offers) == 0 {
		return nil
	}
	needs := pl.needsOwnServers(stated)
	for _, own := range pl.OwnServers() {
		for _, secret := range pl.presentAndHome() {
			// A peer that has never heard of an offer reads none.
			joins := func(p *peers.Peer) bool { return needs(p) && pl.confirmedAny(p, offers) }
			sites = append(sites, Site{Secret: secret, List: own.List, Own: true, Joins: joins, act: own.Act})
		}
	}
	for _, ended := range pl.EndedOwnServers() {
		if ended.lapsed { // Its word counts for nobody, so nothing is called left there.
			continue
		}
		for _, secret := range ended.Secrets {
			joins := func(p *peers.Peer) bool { return needs(p) && ended.MayUse(p) }
			site := Site{Secret: secret, List: ended.List, Own: true, Replaced: true, Ended: true, Joins: joins, act: ended.Act}
			for _, end := range pl.endsOf(ended.Act) {
				site.EndedAt = max(site.EndedAt, pl.trust.Get(end.Hash).Stored)
			}
			sites = append(sites, site)
		}
	}
	return sites
}

// needsOwnServers returns a test of whether a peer, or this device, knows of no list with mailboxes.
func (pl *Places) needsOwnServers(stated func(*peers.Peer) *format.Revision) func(*peers.Peer) bool {
	if list := pl.editions.Servers(); list == nil || len(list.Mailboxes) == 0 {
		return func(*peers.Peer) bool { return true }
	}
	return pl.statesNoList(stated)
}

// StatesNoMailbox returns a test of whether a peer's last statement shows that it knew of none, or only of offers that it knew to have ended.
// Nothing can be left for such a peer.
func (pl *Places) StatesNoMailbox() func(*peers.Peer) bool {
	stated := pl.statedLists()
	noList, offered := pl.statesNoList(stated), pl.offeredSites(stated)
	return func(p *peers.Peer) bool {
		known := func(s Site) bool { return len(s.List.Mailboxes) > 0 && s.Joins(p) && pl.peers.Confirmed(p, s.act) }
		return p.Stated.Counter != 0 && noList(p) && !slices.ContainsFunc(offered, known)
	}
}

// statesNoList returns a test of whether a peer's list, if it has one, lacks mailboxes.
func (pl *Places) statesNoList(stated func(*peers.Peer) *format.Revision) func(*peers.Peer) bool {
	bare := map[*format.Revision]bool{nil: true}
	if acts, lists := pl.ServerLists(1); acts != nil {
		bare[acts[0]] = len(lists[0].Mailboxes) == 0
	}
	return func(p *peers.Peer) bool {
		act := stated(p)
		if _, known := bare[act]; !known {
			list, err := serverlist.ParseWritten(act.Raw.Body)
			bare[act] = err != nil || len(list.Mailboxes) == 0
		}
		return bare[act]
	}
}
