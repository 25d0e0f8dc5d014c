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
)

// homecoming is one re-pairing: what the store showed, and what its sponsor knew.
type homecoming struct {
	heir  format.DeviceID
	shown []*write
	// barred are the edits that must not apply, since another device had removed their author.
	barred []*write
	// own are the devices that the folder has been.
	own []format.DeviceID
}

// rejoin has this device pair another's folder again, under a new identity. A stolen one is back with its owner.
func (d *device) rejoin(l *line) error {
	n := l.device(l.word())
	if n == nil || n == d || n.destroyed {
		return errors.New("it needs another device that still exists")
	}
	keys, cfg := n.nextKeys(), n.config()
	cfg.Rand = l.stream("inspector")
	welcome, err := d.admit(keys, must(core.Open(cfg)).Replica.Removals.Verdicts().Own...) // As in the library, the folder says who it has been.
	if err != nil {
		return err
	}
	if n.stop(); n.fuse == 1 {
		n.fuse = 0
		n.start()
		return errCrashed // before the new store was in place
	}
	old := must(core.Open(n.config()))
	l.noteUnstoredSeals(n, old)
	old.Replica.Unlock(l.keys[old.Replica.ID()].Author)
	h := homecoming{heir: keys.Identity.ID(), own: l.identitiesOf(old)}
	h.barred = l.barred(h.own, d)
	if state, err := old.Replica.Records(); err == nil {
		current, _ := everything(state)
		h.shown = slices.DeleteFunc(slices.Clone(l.writes), func(o *write) bool { return o.value == "" || !slices.Contains(current, o.value) })
	}
	n.disk, n.backup, n.locked, n.stolen, n.offline, n.lan = newDisk(), nil, false, d.stolen, d.offline, d.lan
	n.disk.confirmed = d.disk.acts
	c := must(core.Join(n.config(), keys, crypt.Wrapped{}, l.revisions[0].Hash.Hint(), welcome))
	must(0, c.Replica.Inherit(old.Replica, func(writes []kv.Write) error {
		for _, w := range writes {
			n.disk.Apply(w)
		}
		return nil
	}))
	l.homecomings = append(l.homecomings, h)
	l.stats["folders paired again"]++
	n.run(c)
	return nil
}

// identitiesOf returns the devices that a store has been, and those of an earlier one that it has yet to hand over.
func (w *world) identitiesOf(store *core.Core) []format.DeviceID {
	own := []format.DeviceID{store.Replica.ID()}
	for a := store.Replica.Self().Admission; a.Kind == format.Admit && a.Op.Consent.Token != pairingToken; a = store.Replica.Roster().Get(a.Author).Admission {
		own = append(own, a.Author)
	}
	for _, h := range w.homecomings {
		if h.heir == store.Replica.ID() && store.Replica.Carried.HandingOver() {
			own = append(own, h.own...)
		}
	}
	return own
}

// barred returns the edits whose author, as the sponsor knows, was removed by a device that the store has never been.
func (w *world) barred(own []format.DeviceID, sponsor *device) []*write {
	return slices.DeleteFunc(slices.Clone(w.writes), func(o *write) bool {
		return !slices.ContainsFunc(w.removals, func(r *revision) bool {
			return sponsor.disk.acts.has(r) && removes(r, o.revision.Author) && !slices.Contains(own, r.Author)
		})
	})
}

// copiesOf returns the revisions that hand over an edit.
func (w *world) copiesOf(r *revision) []*revision {
	return slices.DeleteFunc(slices.Clone(w.revisions), func(o *revision) bool {
		return o.Op == nil || o.Op.Original == nil || *o.Op.Original != r.Ref()
	})
}

// withOriginals adds to some revisions the edits that they are copies of.
func (w *world) withOriginals(some set) set {
	for _, r := range w.revisions {
		if some.has(r) && r.Op != nil && r.Op.Original != nil && w.byHash[r.Op.Original.Hash] != nil {
			some = some.with(w.byHash[r.Op.Original.Hash])
		}
	}
	return some
}

// checkHandOvers requires that all that a returned store showed is shown or held, and that none of its barred edits applies.
func (w *world) checkHandOvers(d *device) {
	state := must(d.core.Replica.Records())
	current, trash := everything(state)
	originals := d.disk.holds.union(w.mergeOld(d.disk, d.id, d.disk.holds, d.disk.used).edits)
	for _, h := range w.homecomings {
		for _, write := range h.barred {
			copies := w.copiesOf(write.revision)
			onlyThus := len(copies) == 1 && copies[0].Author == h.heir && !originals.has(write.revision)
			if onlyThus && write.accepted.empty() && write.value != "" && slices.Contains(current, write.value) {
				fail("hand-over", "%s applies %s=%.20s of the removed %s", d.name, write.path, write.value, w.name(write.revision.Author))
			}
		}
		here := func(o *device) bool { return o.id == h.heir && !o.core.Replica.Joining() }
		if !d.core.Replica.Roster().Get(h.heir).Paired() || !slices.ContainsFunc(w.survivors(), here) {
			continue
		}
		for _, write := range h.shown {
			kept := slices.Contains(slices.Concat(current, trash, held(state, "", "")), write.value)
			// An acceptance that never came here does not undo the owner's discarding.
			unheard := write.accepted.minus(w.withOriginals(d.disk.holds))
			if !kept && !write.replacedIn(w.allRevisions().minus(unheard)) {
				fail("hand-over", "%s neither shows nor holds %s=%.20s, which %s brought", d.name, write.path, write.value, w.name(h.heir))
			}
			w.stats["edits found after a hand-over"]++
		}
	}
}

func warns(c *core.Core) bool {
	s := c.Status()
	return s.Held+s.Unreadable+s.Newer > 0
}

// settleHeld makes a command that accepts or discards the held values: all, or those of the device named.
func settleHeld(accept bool) func(*device, *line) error {
	return func(d *device, l *line) error {
		author := l.optional("")
		var settled []*write
		var purged []string
		known := len(l.revisions)
		err := d.edit(nil, func(state *records.State, now int64) (records.Draft, error) {
			var ids []string
			for _, v := range state.Held() {
				if author != "" && baseName(d.core.Replica.Carried.NameOf(v.Writer)) != author {
					continue
				}
				ids = append(ids, v.ID)
				if v.Field == records.FieldPurge {
					purged = append(purged, v.Path)
					if i := slices.IndexFunc(l.writes, func(o *write) bool { return o.revision.Hash == v.Origin.Rev }); i >= 0 && accept {
						settled = append(settled, l.writes[i]) // It is now the owner's own, even if a thief wrote it.
					}
				}
				if write := cmp.Or(l.values[strings.TrimPrefix(v.Field, records.FieldFile)], l.values[v.Value]); write != nil {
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
		for _, r := range l.revisions[known:] {
			for _, write := range settled {
				// To discard a whole record is to purge it. If that is held in turn, accepting it discards the value again.
				again := len(write.discarded) > 0 && slices.Contains(purged, write.path)
				switch {
				case r.Kind != format.Edit:
				case accept && !again:
					write.accepted = write.accepted.with(r)
				default:
					write.discarded = append(write.discarded, r)
				}
			}
		}
		return err
	}
}
