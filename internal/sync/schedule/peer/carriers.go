package peer

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
)

// Carriers returns the links for what all peers should hear. Using each of them means that a dead or lying
// one costs no time. Mailboxes pass packets too, and stand in where no relay does the job.
func (t *Table) Carriers() (links []*link.Link) {
	relayed := t.links.RelayOpen()
	for _, l := range t.links.All {
		if l.Open && (!l.Standby && !l.Leased && (l.Box == nil || !relayed) || t.Any(ReachedBy(l))) {
			links = append(links, l)
		}
	}
	return links
}

// PushLinks returns as few of the carriers as give each peer a second chance: the direct links, the first two
// servers of the current place, and a way to any peer that has not been heard on those. A peer pays for every copy.
func (t *Table) PushLinks() (links []*link.Link) {
	if !t.Any(IsHere) || t.Any(t.Copied) {
		return t.Carriers()
	}
	place, _ := t.replica.Places.Rendezvous()
	servers := 0
	for _, l := range t.Carriers() {
		switch {
		case l.Role == wire.Direct:
			links = append(links, l)
		case l.Place == place && servers < 2 && (l.Box == nil || !t.links.RelayOpen()):
			servers, links = servers+1, append(links, l)
		}
	}
	for _, p := range t.All {
		// One that has had to speak by a further server or a mailbox may no longer hear the usual relays.
		strayed := p.Via != nil && p.Via.Link.Role != wire.Direct && (p.Via.Link.Standby || p.Via.Link.Box != nil) && !p.Via.Link.Leased
		served := slices.ContainsFunc(links, p.HeardBy) && !slices.ContainsFunc(links, func(l *link.Link) bool { return t.HoldsBack(l, p) })
		if p.Via != nil && !slices.Contains(links, p.Via.Link) && (strayed || !served) {
			links = append(links, p.Via.Link)
		}
	}
	return links
}

// LinksTo returns one link that reaches some peers, or else those by which they last spoke. Copies of a peer may be anywhere.
func (t *Table) LinksTo(peers []*Peer) (links []*link.Link) {
	for _, p := range peers {
		misses := func(o *Peer) bool { return t.MayBeCopied(o) || !o.HeardBy(p.Via.Link) }
		if p.Via != nil && p.Via.Link.Box == nil && !slices.ContainsFunc(peers, misses) {
			return []*link.Link{p.Via.Link}
		}
	}
	for _, p := range peers {
		if p.Via == nil {
			links = append(links, t.Carriers()...)
		} else if t.MayBeCopied(p) {
			links = append(links, t.PushLinks()...)
		} else {
			links = append(links, p.Via.Link)
		}
	}
	return slices.DeleteFunc(slices.Clone(t.links.All), func(l *link.Link) bool { return !slices.Contains(links, l) })
}
