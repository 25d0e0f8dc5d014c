package sim

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// rejoin has this device pair another's folder again, under a new identity. A stolen one is back with its owner.
func (d *device) rejoin(l *line) error {
	n := l.device(l.word())
	if n == nil || n == d || n.Destroyed {
		return errors.New("it needs another device that still exists")
	}
	keys, cfg := n.nextKeys(), n.config()
	cfg.Rand = l.env.Stream("inspector")
	welcome, err := d.admit(keys, env.Must(core.Open(cfg)).Replica.Removals.Verdicts().Own...) // As in the library, the folder says who it has been.
	if err != nil {
		return err
	}
	if n.stop(); n.fuse == 1 {
		n.fuse = 0
		n.start()
		return errCrashed // before the new store was in place
	}
	old := env.Must(core.Open(n.config()))
	l.model.NoteUnstoredSeals(n.Device, old)
	old.Replica.Unlock(l.model.Keys[old.Replica.ID()].Author)
	h := model.Homecoming{Heir: keys.Identity.ID(), Own: l.model.IdentitiesOf(old), Selves: n.Disk.Selves}
	h.Barred = l.model.Barred(h.Own, d.Device)
	if state, err := old.Replica.Records(); err == nil {
		current, _ := model.Everything(state)
		h.Shown = slices.DeleteFunc(slices.Clone(l.model.Writes), func(o *model.Write) bool { return o.Value == "" || !slices.Contains(current, o.Value) })
	}
	n.Disk, n.backup, n.Locked, n.Stolen, n.offline, n.lan = model.NewDisk(), nil, false, d.Stolen, d.offline, d.lan
	n.Disk.Confirmed = d.Disk.Acts
	c := env.Must(core.Join(n.config(), keys, crypt.Wrapped{}, l.model.Revisions[0].Hash.Hint(), welcome))
	env.Must(0, c.Replica.Rejoiner.Inherit(old.Replica.Rejoiner, func(writes []kv.Write) error {
		for _, w := range writes {
			n.Disk.Apply(w)
		}
		return nil
	}))
	l.model.Homecomings = append(l.model.Homecomings, h)
	l.env.Stats["folders paired again"]++
	n.run(c)
	return nil
}

// checkHandOvers requires that all that a returned store showed is shown or held, and that none of its barred edits applies.
func (w *world) checkHandOvers(d *device) {
	state := env.Must(d.Core.Replica.Records())
	current, trash := model.Everything(state)
	originals := d.Disk.Holds.Union(w.model.MergeOld(d.Disk, d.ID, d.Disk.Holds, d.Disk.Used).Edits)
	for _, h := range w.model.Homecomings {
		for _, write := range h.Barred {
			copies := w.model.CopiesOf(write.Revision)
			onlyThus := len(copies) == 1 && copies[0].Author == h.Heir && !originals.Has(write.Revision)
			if onlyThus && write.Accepted.Empty() && write.Value != "" && slices.Contains(current, write.Value) {
				env.Fail("hand-over", "%s applies %s=%.20s of the removed %s", d.Name, write.Path, write.Value, w.model.Name(write.Revision.Author))
			}
		}
		here := func(o *device) bool { return o.ID == h.Heir && !o.Core.Replica.Joining() }
		if !d.Core.Replica.Roster().Get(h.Heir).Paired() || !slices.ContainsFunc(w.survivors(), here) {
			continue
		}
		for _, write := range h.Shown {
			kept := slices.Contains(slices.Concat(current, trash, model.Held(state, "", "")), write.Value)
			// An acceptance that never came here does not undo the owner's discarding.
			unheard := write.Accepted.Minus(w.model.WithOriginals(d.Disk.Holds))
			if !kept && !write.ReplacedIn(w.model.AllRevisions().Minus(unheard)) {
				env.Fail("hand-over", "%s neither shows nor holds %s=%.20s, which %s brought", d.Name, write.Path, write.Value, w.model.Name(h.Heir))
			}
			w.env.Stats["edits found after a hand-over"]++
		}
	}
}

// settleHeld makes a command that accepts or discards the held values: all, or those of the device named.
func settleHeld(accept bool) func(*device, *line) error {
	return func(d *device, l *line) error {
		author := l.optional("")
		var settled []*model.Write
		var writers []format.DeviceID
		known := len(l.model.Revisions)
		err := d.edit(nil, func(state *records.State, now int64) (records.Draft, error) {
			var ids []string
			writers = d.Core.Replica.HeldWriters()
			for _, v := range state.Held() {
				if author != "" && baseName(d.Core.Replica.Carried.NameOf(v.Writer)) != author || accept && v.Field == records.FieldPurge {
					continue
				}
				ids = append(ids, v.ID)
				if write := cmp.Or(l.model.Values[strings.TrimPrefix(v.Field, records.FieldFile)], l.model.Values[v.Value]); write != nil {
					settled = append(settled, write)
				}
			}
			if ids == nil {
				return records.Draft{}, errors.New("nothing is held")
			}
			if accept {
				return edit.Accept(state, now, d.random, ids...)
			}
			return edit.Discard(state, now, d.random, ids...)
		})
		for _, r := range l.model.Revisions[known:] {
			for _, write := range settled {
				switch {
				case r.Kind != format.Edit:
				case accept:
					write.Accepted = write.Accepted.With(r)
				default:
					write.Discarded = append(write.Discarded, r)
				}
			}
		}
		if err == nil && !accept && d.Core != nil { // A crash may have fallen in the save.
			err = d.command(func(c *core.Core) error { return c.Replica.Spurn(writers) })
		}
		return err
	}
}
