package routes

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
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

func (s search) isWhole() bool { return s.whole && !s.of.Leads.Unfetched }

func (m *Map) addSearches() {
	inUse := maps.Clone(m.Boxes)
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
	m.searched = slices.DeleteFunc(slices.Collect(maps.Keys(m.Boxes)), func(box wire.Name) bool { return inUse[box] })
}

// Spent returns the boxes that are on the map only for such slots, and have given them. Nothing of those need be remembered, unless it has lost data.
func (m *Map) Spent() []wire.Name {
	if !m.HasServers() { // They are then its last resort.
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.searched), func(box wire.Name) bool {
		return slices.ContainsFunc(m.searches, func(s search) bool {
			unfinished := len(s.of.Unread[box]) > 0 || !s.of.Read && !s.of.IsRead(box)
			return unfinished || m.replica.Boxes.WentBackSince(box, s.of.At)
		})
	})
}

// HasSearches reports whether the map has sites for such slots.
func (m *Map) HasSearches() bool { return len(m.searches) > 0 }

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
	// A slot that does not open may tell of a backlog, and most have none. So one usual mailbox may be dead without a doubt.
	unread := func(route int) bool { return !a.IsRead(m.Routes[route].Channel) }
	usual := s.six[:min(len(s.six), mailboxCount)]
	fewRead := len(slices.DeleteFunc(slices.Clone(usual), unread)) < tally.ToRead(len(usual))
	return lists.Map(s.Mailboxes, func(route int) tally.Mailbox {
		path := m.Routes[route].Path
		lost := m.replica.Boxes.WentBackSince(path.Channel, a.At) || m.replica.Places.Convicted(path.Server.Key)
		does, may := a.Announces(path.Channel, func(tip format.Ref) bool { return m.replica.HasSwept(a, tip) })
		return tally.Mailbox{Addr: path.Server.Addr, Beside: !s.Counts(route), Read: !unread(route), Lost: lost, Announces: does || may && fewRead}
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

// restsOnWord reports whether too few of a site's mailboxes count, and some only tell of edits that have not come.
func (m *Map) restsOnWord(a *servers.Abandoned, s Site) bool {
	place := m.progress(a, s)
	return !place.Reads().Enough() && slices.ContainsFunc(place, func(m tally.Mailbox) bool { return m.Announces })
}

// HasRead reports whether enough mailboxes have given some slots in every site that counts, and whether no site has any more to give.
func (m *Map) HasRead(a *servers.Abandoned) (enough, all bool) {
	i := slices.IndexFunc(m.searches, func(s search) bool { return s.of == a })
	if i < 0 {
		return false, false
	}
	search := m.searches[i]
	enough = search.isWhole() && !slices.ContainsFunc(search.counted, func(s Site) bool { return !m.progress(a, s).Searches().Enough() })
	// An attachment may lie in one mailbox only. Once a checkpoint has a held one, no other doubt stands for it.
	if enough && a.Lost && !a.Enough && m.replica.Wanted.LacksAttachments() {
		unread := func(route int) bool { return !a.IsRead(m.Routes[route].Channel) }
		enough = !slices.ContainsFunc(search.counted, func(s Site) bool { return slices.ContainsFunc(s.six, unread) })
	}
	// A backlog that the anchors tell of lies in the six of its author's edition, which is another site.
	if slices.ContainsFunc(search.counted, func(s Site) bool { return m.restsOnWord(a, s) }) {
		enough = enough && !m.replica.Places.HasSkippedAnnouncers(a) && !slices.ContainsFunc(search.other, func(s Site) bool { return !s.Own && !m.isSearched(a, s) })
	}
	return enough, enough && !slices.ContainsFunc(slices.Concat(search.counted, search.other), func(s Site) bool { return !m.isSearched(a, s) })
}

// HasSeenLoss reports whether too little has been read of a site that counts, in which a mailbox has lost data.
func (m *Map) HasSeenLoss(a *servers.Abandoned) bool {
	short := func(s Site) bool {
		place := m.progress(a, s)
		return !place.Searches().Enough() && slices.ContainsFunc(place, func(m tally.Mailbox) bool { return m.Lost && m.Read })
	}
	return slices.ContainsFunc(m.searches, func(s search) bool { return s.of == a && slices.ContainsFunc(s.counted, short) })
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
	return slices.ContainsFunc(m.ongoing(), func(s search) bool { return !s.isWhole() && s.of.IsOwed() })
}

// chooseSearches keeps each site open until it has been searched, even if no peer is left.
func (m *Map) chooseSearches(want []Choice, c Conditions) []Choice {
	for _, search := range m.ongoing() {
		for i, s := range slices.Concat(search.counted, search.other) {
			counts := i < len(search.counted)
			lacksFiles := counts && search.of.Lost && search.of.IsOwed() && m.replica.Wanted.LacksAttachments()
			if m.isSearched(search.of, s) && !lacksFiles {
				if counts {
					want = m.chooseStragglers(want, search.of, s, c)
				}
				continue
			}
			var depth uint8
			if s.Own || lacksFiles || counts && c.Asked && search.of.IsOwed() || slices.ContainsFunc(m.progress(search.of, s), func(m tally.Mailbox) bool { return m.Lost || m.Announces }) {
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

// chooseStragglers goes on trying the mailboxes at home that a sweep has done without. A device that is new, or has been put back,
// cannot tell that the others have lost data, and so one of those may have the last copy. No sync waits for them.
// One that has been read stays open until word of the removal lies there.
func (m *Map) chooseStragglers(want []Choice, a *servers.Abandoned, s Site, c Conditions) []Choice {
	if !a.Lost || a.GivenUp || s.Secret != m.replica.Places.HomeSecret() {
		return want
	}
	// A recovery that has put out the only servers' device looks there at each sync. A second one from the same backup knows no others.
	lastResort := !m.HasServers() && c.Asked
	for rank, route := range s.six {
		if lastResort {
			want = withChoice(want, Choice{Route: route, Rank: rank})
		} else if c.Health[route].OwesWord || !a.IsRead(m.Routes[route].Channel) && (rank < mailboxCount || c.Asked) {
			want = withChoice(want, Choice{Route: route, Rank: rank, Spare: true})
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
