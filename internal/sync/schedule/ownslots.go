package schedule

import (
	"slices"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/tally"
)

// A disk that is put back whole cannot know it, so only this process's own reading shows that the device's slots have nothing
// that it has forgotten. Until then its letters say so, and it leaves no site for good.

// watchOwnSlots notes when enough has been read of each site where those slots count.
func (s *Scheduler) watchOwnSlots() {
	if s.x.ReadOwnSlots || s.atlas == nil || s.cfg.NoServers {
		return
	}
	sinceStart := Inquiry{s: s, began: 1}
	s.x.ReadOwnSlots = !slices.ContainsFunc(sinceStart.ownPlaces(), func(p tally.Place) bool { return !p.Searches().Enough() })
}

// noteWhereabouts takes a new map, and reports whether that lacks a site to which the device must now go back.
// Whatever was called left lies at home too, so the other secrets do not matter.
func (s *Scheduler) noteWhereabouts(m *routes.Map) (stale bool) {
	if s.cfg.NoServers {
		return false
	}
	var keys []wire.Key
	for _, site := range m.Sites(func(site routes.Site) bool { return !site.Ended && site.Secret == s.replica.Places.HomeSecret() }) {
		counted := slices.DeleteFunc(slices.Clone(site.Mailboxes), func(route int) bool { return !site.Counts(route) })
		keys = append(keys, lists.Map(counted, func(route int) wire.Key { return m.Routes[route].Server.Key })...)
	}
	slices.SortFunc(keys, func(a, b wire.Key) int { return slices.Compare(a[:], b[:]) })
	where, read := format.Digest{}, s.x.ReadOwnSlots
	if keys != nil {
		where = format.Sum("own slots", format.Encode(keys)).Short()
	}
	moved := s.replica.Places.NoteWhereabouts(where, read)
	s.x.ReadOwnSlots = read && !moved
	return moved && !read
}
