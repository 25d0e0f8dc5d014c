package page

import (
	"errors"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// maxReviewed is how many conflicts the page shows at once, and how many held values of one device. More follow as those are settled.
const maxReviewed = 50

// review is what the owner has to choose between.
type review struct {
	Conflicts     []conflict `json:"conflicts"`
	MoreConflicts int        `json:"more_conflicts"`
	Held          []heldOf   `json:"held"`
}

type conflict struct {
	Path    string  `json:"path"`
	Field   string  `json:"field"`
	Version string  `json:"version"`
	Values  []value `json:"values"`
}

// heldOf is the held values of one device.
type heldOf struct {
	Device keystead.DeviceName `json:"device"`
	Shown  []heldValue         `json:"shown"`
	// Edits and Purges have the IDs of them all. A purge is never accepted in bulk.
	Edits  []string `json:"edits"`
	Purges []string `json:"purges"`
}

type heldValue struct {
	value
	// Now is what the record with this ID has in that field, or nil.
	Record  string `json:"record"`
	Now     *text  `json:"now"`
	Trashed bool   `json:"trashed"`
}

func (c *call) review(none ops.None) (out review, err error) {
	conflicts, err := ops.Conflicts.Peek(c.ctx, c.client, none)
	if err != nil {
		return out, err
	}
	for _, f := range conflicts[:min(len(conflicts), maxReviewed)] {
		out.Conflicts = append(out.Conflicts, conflict{f.Path, f.Field, f.Version, hideValues(f.Values)})
	}
	out.MoreConflicts = len(conflicts) - len(out.Conflicts)

	held, err := ops.Held.Peek(c.ctx, c.client, none)
	for _, v := range hideValues(held) {
		i := slices.IndexFunc(out.Held, func(h heldOf) bool { return h.Device.ID == v.DeviceID })
		if i < 0 {
			i, out.Held = len(out.Held), append(out.Held, heldOf{Device: keystead.DeviceName{ID: v.DeviceID, Name: v.Device}})
		}
		if err := c.addHeld(&out.Held[i], v); err != nil {
			return out, err
		}
	}
	return out, err
}

func (c *call) addHeld(to *heldOf, v value) error {
	if v.Field == keystead.FieldPurge {
		to.Purges = append(to.Purges, v.ID)
	} else {
		to.Edits = append(to.Edits, v.ID)
	}
	if len(to.Shown) == maxReviewed {
		return nil
	}
	r, err := ops.Inspect.Peek(c.ctx, c.client, v.Path)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) {
		return err
	}
	shown := heldValue{value: v, Record: r.ID, Trashed: r.Trashed}
	if _, ok := r.Fields[v.Field]; ok {
		shown.Now = new(c.hideField(r, nil, v.Field))
	}
	to.Shown = append(to.Shown, shown)
	return nil
}
