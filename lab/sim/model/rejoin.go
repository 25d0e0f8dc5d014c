package model

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// Homecoming is one re-pairing: what the store showed, and what its sponsor knew.
type Homecoming struct {
	Heir  format.DeviceID
	Shown []*Write
	// Barred are the edits that must not apply, since another device had removed their author.
	Barred []*Write
	// Own are the devices that the folder has been.
	Own []format.DeviceID
	// Selves are the keys that the earlier store has had.
	Selves []format.DeviceID
}

// EarlierSelves returns the keys that a device's folder had in the stores before its own.
func (mo *Model) EarlierSelves(heir format.DeviceID) []format.DeviceID {
	for _, h := range mo.Homecomings {
		if h.Heir == heir && len(h.Selves) > 0 {
			return slices.Concat(mo.EarlierSelves(h.Selves[0]), h.Selves)
		}
	}
	return nil
}

// IdentitiesOf returns the devices that a store has been, and those of an earlier one that it has yet to hand over.
func (mo *Model) IdentitiesOf(store *core.Core) []format.DeviceID {
	own := []format.DeviceID{store.Replica.ID()}
	for a := store.Replica.Self().Admission; a.Kind == format.Admit && a.Op.Consent.Token != PairingToken; a = store.Replica.Roster().Get(a.Author).Admission {
		own = append(own, a.Author)
	}
	for _, h := range mo.Homecomings {
		if h.Heir == store.Replica.ID() && store.Replica.Carried.HandingOver() {
			own = append(own, h.Own...)
		}
	}
	return own
}

// Barred returns the edits whose author, as the sponsor knows, was removed by a device that the store has never been.
func (mo *Model) Barred(own []format.DeviceID, sponsor *Device) []*Write {
	return slices.DeleteFunc(slices.Clone(mo.Writes), func(o *Write) bool {
		return !slices.ContainsFunc(mo.Removals, func(r *Revision) bool {
			return sponsor.Disk.Acts.Has(r) && Removes(r, o.Revision.Author) && !slices.Contains(own, r.Author)
		})
	})
}

// CopiesOf returns the revisions that hand over an edit.
func (mo *Model) CopiesOf(r *Revision) []*Revision {
	return slices.DeleteFunc(slices.Clone(mo.Revisions), func(o *Revision) bool {
		return o.Op == nil || o.Op.Original == nil || *o.Op.Original != r.Ref()
	})
}

// WithOriginals adds to some revisions the edits that they are copies of.
func (mo *Model) WithOriginals(some Set) Set {
	for _, r := range mo.Revisions {
		if some.Has(r) && r.Op != nil && r.Op.Original != nil && mo.ByHash[r.Op.Original.Hash] != nil {
			some = some.With(mo.ByHash[r.Op.Original.Hash])
		}
	}
	return some
}

func Warns(c *core.Core) bool {
	s := c.Status()
	return s.Held+s.Unreadable+s.Newer > 0
}

// PairingToken stands for a pairing code's. A renewal has none.
var PairingToken = format.Hash{1}
