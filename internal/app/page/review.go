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
	// NowFile is Now for an attachment.
	NowFile *keystead.Attachment `json:"now_file"`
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
	// One press settles all that is shown of a record, so none is shown in part.
	if len(to.Shown) >= maxReviewed && !slices.ContainsFunc(to.Shown, func(shown heldValue) bool { return shown.Path == v.Path }) {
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
	if i := slices.IndexFunc(r.Attachments, func(a keystead.Attachment) bool { return keystead.FieldFile+a.Name == v.Field }); i >= 0 {
		shown.NowFile = &r.Attachments[i]
	}
	to.Shown = append(to.Shown, shown)
	return nil
}

// accept returns the paths of the records that it has brought in or renamed. One whose path is taken gets a number.
func (c *call) accept(ids []string) (appeared []string, err error) {
	before, err := ops.Paths.Call(c.ctx, c.client, false)
	if err != nil {
		return nil, err
	}
	if _, err := ops.Accept.Call(c.ctx, c.client, ids); err != nil {
		return nil, err
	}
	known := map[string]bool{}
	for _, path := range before {
		known[path] = true
	}
	after, _ := ops.Paths.Call(c.ctx, c.client, false) // They are accepted either way.
	return slices.DeleteFunc(after, func(path string) bool { return known[path] }), nil
}
