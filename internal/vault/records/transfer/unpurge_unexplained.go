package transfer

import (
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// unexplained returns the records that have lost a value which no known edit replaced and no known purge named.
func (s *search) unexplained() (found []casualty) {
	// A snapshot's word that it has replaced a value is not taken, since it may be false.
	edited := s.merged(func(r *relic) bool { return r.written && !s.leave(r.Source().Origin) })
	families, missing := map[codec.Family][]*relic{}, selection{}
	for _, r := range s.all {
		if !r.Applied() || r.IsPurge() || s.purged[r] || s.leave(r.Source().Origin) {
			continue
		}
		f := codec.FamilyOf(r.Header().Record)
		families[f] = append(families[f], r)
		for _, w := range edited.Change(r.ID()).AppendLive(nil) {
			if s.recalled[r]&w.Bit() == 0 && s.lostValue(w) {
				missing[r] |= w.Bit()
			}
		}
	}
	isMissing := func(r *relic) bool { return missing[r] != 0 }
	for _, relics := range families {
		if !slices.ContainsFunc(relics, isMissing) {
			found = append(found, s.droppedHistory(relics)...)
			continue
		}
		for end, group := range s.byEnd(relics) {
			if slices.ContainsFunc(group, isMissing) {
				found = append(found, s.remains(group, missing, s.mayLackEdits(group, missing, end))...)
			}
		}
	}
	return found
}

// droppedHistory returns a record that was never purged and yet lacks some old values, as it stood when it had the last
// of those. No device checks the history in a snapshot, so a thief's can leave it out, as an earlier release's did.
func (s *search) droppedHistory(family []*relic) []casualty {
	missing, last := selection{}, uint64(0)
	for _, r := range family {
		if !s.present.NeverPurged(&r.Change) {
			continue
		}
		for w := range r.Writes() {
			if h := r.Header(); s.recalled[r]&w.Bit() == 0 && s.lostValue(w) && s.present.ErasedIn(s.present.Twin(h.Record)) == 0 {
				missing[r], last = missing[r]|w.Bit(), max(last, h.Clock)
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	// Leaving out later edits also gives it the same mark each time, so that it comes back once.
	return s.remains(slices.DeleteFunc(slices.Clone(family), func(r *relic) bool { return r.Header().Clock > last }), missing, true)
}

// byEnd splits a family's changes by the snapshot at which their record went, if it did. Twins that went
// together stay together.
func (s *search) byEnd(relics []*relic) map[int][]*relic {
	slices.SortFunc(relics, func(a, b *relic) int { return records.NewestFirst(&b.Change, &a.Change) })
	// A purge frees a record's ID, which can so have several lives. Each lasts as long as its first change.
	var lives [][]*relic
	living := map[uint64]int{} // from 1
	for _, r := range relics {
		id := r.Header().Record
		if _, creates := r.Find(codec.KeyCreated); living[id] == 0 || creates && s.endOf(lives[living[id]-1][0]) >= 0 {
			lives = append(lives, nil)
			living[id] = len(lives)
		}
		lives[living[id]-1] = append(lives[living[id]-1], r)
	}
	groups := map[int][]*relic{}
	for _, life := range lives {
		end := s.endOf(life[0])
		groups[end] = append(groups[end], life...)
	}
	return groups
}

// endOf returns the number of the first snapshot that has seen a change and lacks it for good, or -1.
func (s *search) endOf(r *relic) int {
	for i := r.until; i < len(s.saw); i++ {
		if s.saw[i](r.Source().Origin) {
			return i
		}
	}
	return -1
}

// blindSpot is all that mayLackEdits depends on.
type blindSpot struct {
	end       int
	accounted string // a byte for each snapshot
}

// mayLackEdits reports whether an unseen edit may have changed a group's record between the last that is known of it
// and its end. One such edit does no harm if its author wrote the snapshot that lacks the record, as whoever purges does:
// that must be the purge. Another's snapshot may be false, and the edit a new password.
func (s *search) mayLackEdits(group []*relic, missing selection, end int) bool {
	until := 0
	for _, r := range group {
		if missing[r] != 0 {
			until = max(until, r.until)
		}
	}
	// The last snapshot with the record shows what its edits did to it, and one from before the record has none that did anything.
	accounted := make([]byte, len(s.saw))
	var accounts []func(records.Origin) bool
	for i, saw := range s.saw {
		if i == until-1 || !slices.ContainsFunc(group, func(r *relic) bool { return saw(r.Source().Origin) }) {
			accounted[i], accounts = 1, append(accounts, saw)
		}
	}
	spot := blindSpot{end, string(accounted)}
	if _, known := s.doubts[spot]; !known {
		var unread []records.Origin
		for _, o := range s.Unseen() {
			if (end < 0 || s.saw[end](o)) && !slices.ContainsFunc(accounts, func(saw func(records.Origin) bool) bool { return saw(o) }) {
				unread = append(unread, o)
			}
		}
		s.doubts[spot] = len(unread) > 1 || len(unread) == 1 && (end < 0 || unread[0].Author != s.authors[end])
	}
	return s.doubts[spot]
}

// remains returns the records of a group of changes that show a missing value.
func (s *search) remains(group []*relic, missing selection, unsure bool) (found []casualty) {
	keys, chosen, clock := map[string]uint64{}, selection{}, uint64(0)
	for _, r := range group {
		for w := range r.Writes() {
			if missing[r]&w.Bit() != 0 {
				keys[w.Key] = max(keys[w.Key], r.Header().Clock)
			}
		}
	}
	for _, r := range group {
		chosen[r], clock = r.Header().All(), max(clock, r.Header().Clock)
		for w := range r.Writes() {
			// What the present has in place of a missing value must not hide it again.
			if last, is := keys[w.Key]; is && r.Header().Clock >= last && !s.lost(w) {
				chosen[r] &^= w.Bit()
			}
		}
	}
	state := s.build(chosen)
	for r := range state.AllShown() {
		if slices.ContainsFunc(r.Heads(nil), s.lostValue) {
			found = append(found, casualty{r, r, clock, unsure, nil, nil, state.Apart(r), state.SightOf(r), nil})
		}
	}
	return found
}
