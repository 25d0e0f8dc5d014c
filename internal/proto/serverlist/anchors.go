package serverlist

import (
	"errors"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// Editions that are far apart share few of a vault's six mailboxes. So a list may name some long-lived ones as anchors, in three
// groups, and a vault has one of each. Every edition says which were anchors at each earlier serial. A device can thus work out
// where a peer on an earlier edition meets it, even if it never had that edition. See journal/the-server-list.md.

const (
	// AnchorGroups is three, since an author and a reader who each do without one must still share one.
	AnchorGroups = 3
	// MaxAnchors bounds the mailboxes that are anchors, or have been.
	MaxAnchors = 256
)

// Anchor says in which group a mailbox is an anchor, from one serial and, unless To is 0, until before another.
type Anchor struct {
	Group    uint8 // from 1, or 0 if it never was one
	From, To uint64
}

func (a Anchor) holdsAt(serial uint64) bool {
	return a.Group != 0 && a.From <= serial && (a.To == 0 || serial < a.To)
}

// Era is a vault's anchors from some serial on. It has none if a group was empty.
type Era struct {
	From    uint64
	Anchors []wire.Server
}

// Eras returns a vault's anchors from serial 0 to this edition's. Only a list that is followed has any.
// In each group the lowest draw wins, so that no change of weights, or of other servers, moves one.
func (l *List) Eras(secret [32]byte) []Era {
	type drawn struct {
		wire.Server
		Anchor
		draw uint64
	}
	var all []drawn
	var changes []uint64
	draw := drawer(secret)
	for _, s := range l.Mailboxes {
		if a := l.Traits(wire.Mailbox, s.Key).Anchor; a.Group != 0 && l.Followed() {
			all, changes = append(all, drawn{s, a, draw(&s.Key)}), append(changes, a.From, a.To)
		}
	}
	slices.Sort(changes)
	eras := []Era{{}}
	for _, serial := range slices.Compact(changes) {
		var best [AnchorGroups]*drawn
		for i := range all {
			if d := &all[i]; d.holdsAt(serial) && (best[d.Group-1] == nil || d.draw < best[d.Group-1].draw) {
				best[d.Group-1] = d
			}
		}
		era := Era{From: serial}
		if !slices.Contains(best[:], nil) {
			era.Anchors = []wire.Server{best[0].Server, best[1].Server, best[2].Server}
		}
		if serial == 0 {
			eras[0] = era
		} else if serial <= l.Serial && !slices.Equal(era.Anchors, eras[len(eras)-1].Anchors) {
			eras = append(eras, era)
		}
	}
	return eras
}

// AnchoredFrom returns the serial since which every edition has had anchors, if this one has.
func (l *List) AnchoredFrom() (serial uint64, anchored bool) {
	for _, era := range slices.Backward(l.Eras([32]byte{})) {
		if era.Anchors == nil {
			break
		}
		serial, anchored = era.From, true
	}
	return serial, anchored
}

// Recalls reports whether a list gives an earlier edition the anchors that it really had. A publisher that was put back from a backup may not.
func (l *List) Recalls(earlier *List) bool {
	groups := func(of *List) map[wire.Key]uint8 {
		held := map[wire.Key]uint8{}
		for _, s := range of.Mailboxes {
			if a := of.Traits(wire.Mailbox, s.Key).Anchor; a.holdsAt(earlier.Serial) {
				held[s.Key] = a.Group
			}
		}
		return held
	}
	return maps.Equal(groups(l), groups(earlier))
}

// StartAnchor makes a mailbox an anchor from the next edition on. It must then stay on the list for good, retiring once it has gone.
func (l *List) StartAnchor(key wire.Key, group uint8) error {
	t := l.Traits(wire.Mailbox, key)
	switch _, listed := l.Find(wire.Mailbox, key); {
	case !listed:
		return errors.New("only a mailbox can be an anchor")
	case group < 1 || group > AnchorGroups:
		return errors.New("an anchor's group is 1, 2 or 3")
	case t.Anchor.Group != 0:
		return errors.New("a mailbox can become an anchor only once")
	}
	t.Anchor = Anchor{Group: group, From: l.Serial + 1}
	l.SetTraits(wire.Mailbox, key, t)
	return nil
}

// EndAnchor makes the next edition the first in which a mailbox is no anchor. It reports whether that is one, or ever was.
func (l *List) EndAnchor(key wire.Key) bool {
	t := l.Traits(wire.Mailbox, key)
	if t.Anchor.From > l.Serial { // No edition has said so.
		t.Anchor = Anchor{}
	} else if t.Anchor.Group != 0 && t.Anchor.To == 0 {
		t.Anchor.To = l.Serial + 1
	}
	l.SetTraits(wire.Mailbox, key, t)
	return t.Anchor.Group != 0
}

// SerialOf returns the serial in what Edition returns for this list, or an earlier edition of it.
func (l *List) SerialOf(edition uint64) uint64 {
	if l.Charter != nil {
		return edition & (1<<serialBits - 1)
	}
	return edition
}

// CountAnchors returns how many mailboxes are anchors in each group, and at 0 how many have been.
func (l *List) CountAnchors() (counts [1 + AnchorGroups]int) {
	for _, s := range l.Mailboxes {
		if a := l.Traits(wire.Mailbox, s.Key).Anchor; a.To != 0 {
			counts[0]++
		} else if a.Group != 0 {
			counts[a.Group]++
		}
	}
	return counts
}

func readAnchor(o object) Anchor {
	a := Anchor{Group: uint8(o.number("anchor", 1, AnchorGroups)), From: o.number("anchor_from", 0, maxNumber), To: o.number("anchor_to", 0, maxNumber)}
	if a.Group == 0 && a != (Anchor{}) || a.To != 0 && a.To <= a.From {
		o.fail(errors.New(`"anchor_from" and a later "anchor_to" need "anchor"`), o.path...)
	}
	return a
}
