package routes

import (
	"slices"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/tally"
	"keystead.example/keystead/internal/vault/servers"
)

// search is the sites in which a device looks for the slots of keys that are no longer in use.
type search struct {
	of             *servers.Abandoned
	counted, other []Site
	// whole is as in servers.PastSites.
	whole bool
}

func (m *Map) addSearches() {
	for _, a := range m.replica.Places.Abandoned() {
		sites, whole := m.replica.Places.PastSites(a)
		one := search{of: a, whole: whole}
		for _, s := range sites {
			if s.Counts {
				one.counted = append(one.counted, m.locate(s.Site))
			} else {
				one.other = append(one.other, m.locate(s.Site))
			}
		}
		m.searches = append(m.searches, one)
	}
}

// ongoing leaves out the searches that have ended since the map was drawn.
func (m *Map) ongoing() []search {
	if len(m.searches) == 0 {
		return nil
	}
	all := m.replica.Places.Abandoned()
	return slices.DeleteFunc(slices.Clone(m.searches), func(s search) bool { return !slices.Contains(all, s.of) })
}

// progress returns what a site's mailboxes have given of some slots, in any round.
func (m *Map) progress(a *servers.Abandoned, s Site) tally.Place {
	return lists.Map(s.Mailboxes, func(route int) tally.Mailbox {
		path := m.Routes[route].Path
		lost := m.replica.Boxes.WentBackSince(path.Channel, a.At) || m.replica.Places.Convicted(path.Server.Key)
		return tally.Mailbox{Addr: path.Server.Addr, Beside: !s.Counts(route), Read: a.IsRead(path.Channel), Lost: lost}
	})
}

// isSearched reports whether a site has no more to give. Any one mailbox may be the only one with an attachment.
func (m *Map) isSearched(a *servers.Abandoned, s Site) bool {
	place := m.progress(a, s)
	if !slices.ContainsFunc(place, func(m tally.Mailbox) bool { return !m.Read }) {
		return true
	}
	return place.Searches().Enough() && len(m.replica.Wanted.MissingChunks()) == 0
}

// HasRead reports whether enough mailboxes have given some slots in every site that counts, and whether no site has any more to give.
func (m *Map) HasRead(a *servers.Abandoned) (enough, all bool) {
	i := slices.IndexFunc(m.searches, func(s search) bool { return s.of == a })
	if i < 0 {
		return false, false
	}
	search := m.searches[i]
	enough = search.whole && !slices.ContainsFunc(search.counted, func(s Site) bool { return !m.progress(a, s).Searches().Enough() })
	return enough, enough && !slices.ContainsFunc(slices.Concat(search.counted, search.other), func(s Site) bool { return !m.isSearched(a, s) })
}

// Owed returns the sites that count for slots which a sync may not do without. inRound adds what a mailbox has said in the present round.
func (m *Map) Owed(inRound func(*servers.Abandoned, int, *tally.Mailbox)) (places []tally.Place) {
	for _, search := range m.ongoing() {
		if !search.of.IsOwed() {
			continue
		}
		for _, s := range search.counted {
			place := m.progress(search.of, s)
			for i, route := range s.Mailboxes {
				inRound(search.of, route, &place[i])
			}
			places = append(places, place)
		}
	}
	return places
}

// OwesTooMany reports whether some such sites are not on the map, since there are too many or they are unknown.
func (m *Map) OwesTooMany() bool {
	return slices.ContainsFunc(m.ongoing(), func(s search) bool { return !s.whole && s.of.IsOwed() })
}

// chooseSearches keeps each site open until it has been searched, even if no peer is left.
func (m *Map) chooseSearches(want []Choice, c Conditions) []Choice {
	for _, search := range m.ongoing() {
		for i, s := range slices.Concat(search.counted, search.other) {
			if m.isSearched(search.of, s) {
				continue
			}
			counts := i < len(search.counted)
			var depth uint8
			if s.Own || counts && c.Asked && search.of.IsOwed() || slices.ContainsFunc(m.progress(search.of, s), func(m tally.Mailbox) bool { return m.Lost }) {
				depth = mailboxDepth
			}
			choices, _ := c.choose(nil, s.six, mailboxCount, depth, c.Standby)
			for _, route := range s.anchors {
				choices = append(choices, Choice{Route: route, Rank: mailboxDepth - 1, Spare: true})
			}
			for _, choice := range choices {
				choice.Spare = choice.Spare || !counts
				want = withChoice(want, choice)
			}
		}
	}
	return want
}

// OnlyForEarlierKeys reports whether a mailbox is in use for nothing but such slots.
func (m *Map) OnlyForEarlierKeys(server wire.Server) bool {
	has := func(s Site) bool { return s.has(m, server) }
	inUse := func(p *place) bool {
		listed := slices.ContainsFunc(slices.Concat(p.mailboxes, p.anchors), func(route int) bool { return m.Routes[route].Server == server })
		return listed && (p.mayBeHere == nil || p.lasting || m.anyPeer(p.mayBeHere))
	}
	searched := func(s search) bool { return slices.ContainsFunc(slices.Concat(s.counted, s.other), has) }
	return slices.ContainsFunc(m.searches, searched) && !slices.ContainsFunc(m.places, inUse)
}
