package records

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Some commands decide what becomes of values that other edits wrote. One that erases must not be built on such a decision
// while another device may be making a different one, or a removal may yet hold it. See journal/refusing-crossings.md.

// ErrUnconfirmed refuses a command until every paired device has confirmed an earlier one.
var ErrUnconfirmed = errors.New("not every device has confirmed an earlier command")

// A wait is an ErrUnconfirmed that says what it is for.
type wait struct {
	what    string
	devices []string
}

func (w wait) Error() string {
	return fmt.Sprintf("%s has yet to be confirmed by %s; sync here, then there, then here again, or remove a device that is gone", w.what, strings.Join(w.devices, " and "))
}

func (wait) Unwrap() error { return ErrUnconfirmed }

// decision names the command that a change is part of, if that is one to wait for. saves has the edits that mark a record as edited.
func (c *Change) decision(saves map[uint64]bool) string {
	if !c.Applied() || c.Header().Flags&codec.ChangeMoved != 0 {
		return ""
	} else if _, accepts := c.Accepts(); accepts {
		return "an acceptance"
	}
	for w := range c.Writes() {
		_, discards := w.Discards()
		switch {
		case w.listsPurged():
			return "a purge"
		case discards, w.IsReserve() && w.Unset() && !saves[c.src.Edit]:
			return "a discard"
		case w.Key == codec.KeyState && w.Value[0] == codec.StateRestored:
			return "a restore from the trash"
		}
	}
	return ""
}

// AwaitRecord fails with ErrUnconfirmed while some paired device has not confirmed a decision about a record or its twins.
// It also waits for other devices' saves, since a removal or a move could hold one and bring back what it had replaced.
// This device's own are held only together with its purge. But if the record has discarded values, it waits for those too:
// such values can only be erased by writing the present one again, and that must not turn out to be another.
func (s *State) AwaitRecord(r *Merged) error {
	discarded := slices.ContainsFunc(s.WholeFamily(r).live, func(c *Change) bool {
		return !c.Applied() && slices.ContainsFunc(c.AppendLive(nil), func(w Write) bool { return w.Content() || w.Key == codec.KeyPath })
	})
	return s.await(s.changesAbout(r), s.inRecord(r), func(c *Change) bool {
		return discarded || s.Revocable != nil && s.Revocable(c.src.Origin)
	})
}

// AwaitErasures fails with ErrUnconfirmed while a removal may yet hold another device's purge or discard in a record. What
// that hides would then be back, so it is too early to erase the record: the owner cannot see all that would go.
func (s *State) AwaitErasures(r *Merged) error {
	if s.Revocable == nil {
		return nil
	}
	hiding := slices.DeleteFunc(s.changesAbout(r), func(c *Change) bool { return !c.hides() || !s.Revocable(c.src.Origin) })
	if len(hiding) == 0 {
		return nil
	}
	return s.await(hiding, s.inRecord(r), noSaves)
}

// hides reports whether a change has a discard, or the list of a purge. Beside a value, a mark only settles an unlisted removal.
func (c *Change) hides() (hides bool) {
	for w := range c.Writes() {
		if w.IsValue() {
			return false
		}
		_, discards := w.Discards()
		hides = hides || discards || w.listsPurged()
	}
	return hides
}

func (w Write) listsPurged() bool {
	return w.Key == codec.KeyErased || w.Key == codec.KeyStubs || w.Key == codec.KeyPurged
}

func (s *State) inRecord(r *Merged) string { return fmt.Sprintf(" in %q", s.ShownPath(r)) }

// changesAbout returns the changes that tell of the decisions about a record or its twins.
func (s *State) changesAbout(r *Merged) (changes []*Change) {
	for twin := range s.Members(r) {
		for c := range twin.All() {
			if c.forgettable() {
				continue
			}
			changes = append(changes, c)
			for id := range c.Header().ParentIDs() { // A checkpoint keeps only the stubs of a purge that the record has outlived.
				changes = append(changes, s.stubs[codec.StubOf(id)]...)
			}
		}
	}
	return changes
}

// forgettable reports whether a checkpoint would drop a change. No wait rests on one, since a checkpoint must change no answer.
func (c *Change) forgettable() bool {
	return c.IsPurge() || c.dead&c.erased == c.Header().All()
}

// AwaitAll waits for the decisions in the whole vault.
func (s *State) AwaitAll() error {
	gone := func(c *Change) bool { return c.forgettable() || c.void && c.spent } // A checkpoint drops a replaced void copy too.
	return s.await(slices.DeleteFunc(slices.Collect(maps.Values(s.changes)), gone), "", noSaves)
}

func noSaves(*Change) bool { return false }

// await waits for the decisions among some changes, and for the other edits that alsoSave picks.
func (s *State) await(changes []*Change, where string, alsoSave func(*Change) bool) error {
	if s.Unconfirmed == nil {
		return nil
	}
	lacking, saves := map[Origin][]string{}, map[uint64]bool{}
	changes = slices.DeleteFunc(changes, func(c *Change) bool {
		if _, asked := lacking[c.src.Origin]; !asked {
			lacking[c.src.Origin] = s.Unconfirmed(c.src.Origin)
		}
		return lacking[c.src.Origin] == nil
	})
	for _, c := range changes {
		if _, marks := c.Find(codec.KeyState); marks {
			saves[c.src.Edit] = true
		}
	}
	slices.SortFunc(changes, NewestFirst)
	var w wait
	for _, c := range changes {
		what := c.decision(saves)
		if what == "" && c.Applied() && alsoSave(c) {
			what = "a save"
		}
		if what != "" {
			w.what, w.devices = cmp.Or(w.what, what+where), append(w.devices, lacking[c.src.Origin]...)
		}
	}
	if w.devices == nil {
		return nil
	}
	w.devices = slices.Compact(slices.Sorted(slices.Values(w.devices)))
	for i, name := range w.devices {
		w.devices[i] = strconv.Quote(name)
	}
	return w
}
