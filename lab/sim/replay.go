package sim

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// This file holds a device's records against a merge of the whole history, which knows nothing of checkpoints.

// premises are all that a device's records may depend on.
type premises struct{ holds, acts, used, omitted string }

// sighting is the records first seen on some premises.
type sighting struct {
	device string
	digest format.Hash
}

// inspect checks the records on each disk that has changed. It opens the disk apart from the
// device, since reading a running one would change what it does.
func (w *world) inspect() {
	for _, d := range w.devices {
		if !d.uninspected || !w.honest(d) {
			continue
		}
		d.uninspected = false
		cfg := d.config()
		cfg.Rand = w.stream("inspector")
		c := must(core.Open(cfg))
		lockedWarns := warns(c)
		c.Replica.Unlock(w.keys[c.Replica.ID()].Author)
		if mustWarn := w.checkRecords(d, c); mustWarn && !lockedWarns {
			fail("warning", "%s, when locked, does not say that it stores values which it does not show: %s", d.name, summary(must(c.Replica.Records())))
		}
	}
}

// checkRecords checks the records that c finds on a device's disk, and reports whether the owner must be warned of others.
func (w *world) checkRecords(d *device, c *core.Core) (mustWarn bool) {
	disk := d.disk
	if c.Replica.Joining() || !w.rosterOf(disk.acts).Get(c.Replica.ID()).Paired() {
		return false
	}
	w.checkRolls(d, c)
	state := must(c.Replica.Records())
	used := w.usedIn(c.Replica.Draft(), disk)
	w.checkAgreedStands(d, used)
	holes, omitted := w.holes(disk, used), w.omitted(disk, c.Replica.ID(), used)
	old := w.mergeOld(disk, c.Replica.ID(), disk.holds, used)
	provisional := w.provisional(d, c)
	ahead := c.Replica.IsRestored() && !omitted.empty() // It shows the given-up edits that it has.
	if holes.empty() && old.salvaged.empty() && provisional.empty() && !ahead {
		w.checkSameRecords(d, premises{disk.holds.key(), disk.acts.key(), used.key(), omitted.union(old.edits).union(old.read).key()}, state)
	}
	applied := w.applied(disk.holds, disk.acts).union(old.applied).union(provisional).union(w.underAgreed(&disk.holdings))
	w.checkLateEdits(d, state, applied, provisional)
	known := w.falsehoodsIn(used).empty()
	merged, omitted := w.edits.intersect(disk.holds).minus(omitted).union(old.edits), omitted.union(old.salvaged)
	switch {
	case known && old.suspects.empty():
		w.checkReplay(d, state, merged, applied, omitted)
		w.checkPurges(d, state, w.withSealsRead(merged.intersect(applied), old))
	case known:
		w.checkDoubted(d, state, merged, applied, omitted, old)
	}
	_, _, heldCount := state.Counts()
	if mustWarn = heldCount > 0 || !holes.empty(); mustWarn && !warns(c) {
		fail("warning", "%s does not say that it stores values which it does not show", d.name)
	}
	return mustWarn && used.key() == disk.used.key()
}

func (w *world) takenAsApplied(k *revision) (taken set) {
	for r := range w.in(w.setOf(k)) {
		listed := slices.DeleteFunc(slices.Clone(k.Op.Applied), func(t format.Ref) bool { return t.Author != r.Author })
		if len(listed) == 0 || w.closure(listed).has(r) {
			taken = taken.with(r)
		}
	}
	return taken
}

func (w *world) checkSameRecords(d *device, s premises, state *records.State) {
	first, seen := w.sightings[s]
	switch digest := state.LiveDigest(); {
	case !seen:
		w.sightings[s] = sighting{d.name, digest}
	case first.digest != digest:
		fail("same-records", "%s has other records than %s had with the same history, acts and checkpoints", d.name, first.device)
	default:
		w.stats["records equal to another's"]++
	}
}

func (w *world) checkReplay(d *device, state *records.State, merged, applied, omitted set) {
	replayed := w.replay(merged, applied)
	same := state.LiveDigest() == replayed.LiveDigest()
	if !same && omitted.empty() && !w.madeUp.intersect(d.disk.holds).empty() {
		// While its history was lacked, a copy may have ended the path or the date of a change that it descends from.
		same = summary(state) == summary(replayed)
	}
	if !omitted.empty() {
		// A lost edit may count as nothing, as held if it was salvaged, or in full if a concurrent checkpoint has it.
		ours, most := w.liveValues(state), w.liveValues(replayed)
		least := most
		for _, applied := range []set{applied.minus(omitted), applied} {
			values := w.liveValues(w.replay(merged.union(omitted), applied))
			least, most = least.intersect(values), most.union(values)
		}
		same = ours.minus(most).empty() && least.minus(ours).empty()
	}
	if !same {
		fail("replay", "%s has %s, but the whole history gives %s", d.name, summary(state), summary(replayed))
	}
	w.stats["records equal to a replay"]++
}

// ownersValues returns the edits whose values are shown or in the trash.
func (w *world) ownersValues(state *records.State) set {
	return w.editsOf(slices.Concat(everything(state)))
}

func (w *world) editsOf(values []string) (edits set) {
	for _, value := range values {
		if write := w.values[value]; value != "" && write != nil {
			edits = edits.with(write.revision)
		}
	}
	return edits
}

// liveValues is ownersValues without the history of what is in the trash. As in LiveDigest, history is left
// out because it depends on when checkpoints were written. checkPurges sees that nothing purged is in it.
func (w *world) liveValues(state *records.State) set {
	values, _ := everything(state)
	for _, r := range state.List(true) {
		for _, v := range must(state.History(r.Path)) {
			if r.Trashed && !v.Replaced {
				values = append(values, v.Value, strings.TrimPrefix(v.Field, records.FieldFile))
			}
		}
	}
	return w.editsOf(values)
}

func summary(state *records.State) string {
	current, trash := everything(state)
	short := func(values []string) string {
		for i, v := range values {
			values[i] = v[:min(len(v), 12)]
		}
		return "[" + list(slices.DeleteFunc(values, func(v string) bool { return v == "" })) + "]"
	}
	return short(current) + ", in the trash " + short(trash) + ", held " + short(held(state, "", ""))
}

// replay merges some edits from their bodies alone.
func (w *world) replay(edits, applied set) *records.State {
	var batches []records.Batch
	for r := range w.in(edits) {
		b := records.Batch{Origin: records.Origin{Author: r.Author, Seq: r.Seq, Rev: r.Hash, Time: r.Time}, Held: !applied.has(r)}
		if r.Op != nil && r.Op.Original != nil {
			b.Original = *r.Op.Original
		}
		if b.Body = slices.Clone(w.plaintext(r)); b.Body != nil {
			if r.Op != nil && slices.ContainsFunc(r.Op.Follows, func(t format.Ref) bool { return !applied.has(w.byHash[t.Hash]) }) {
				codec.Quarantine(b.Body)
			}
			batches = append(batches, b)
		}
	}
	return must(records.Load(nil, batches))
}

// plaintext opens an edit with the key from any grant. It is nil for one that no disk has had.
func (w *world) plaintext(r *revision) []byte {
	if r.plain != nil || r.sealed == nil {
		return r.plain
	}
	vault := w.revisions[0].Hash
	for _, a := range w.revisions {
		if _, known := w.keyring[r.key]; known || a.Kind != format.Keys {
			continue
		}
		if i := slices.IndexFunc(a.Op.Grants, func(g format.Grant) bool { return slices.Contains(g.IDs, r.key) }); i >= 0 {
			g := a.Op.Grants[i]
			keys := must(w.keys[g.To].Author.Open(format.Sum("grant", vault[:], g.To[:]), g.Sealed))
			for key := range slices.Chunk(keys, len(crypt.Secret{})) {
				w.keyring[crypt.Secret(key).ID()] = crypt.Secret(key)
			}
		}
	}
	r.plain = must(w.keyring.Open(format.Sum("body", vault[:], r.Author[:]), r.sealed))
	return r.plain
}

// checkPurges requires that what a purge removed is nowhere: not shown, in the trash, held, or in a record's history.
func (w *world) checkPurges(d *device, state *records.State, applied set) {
	var found []string
	for _, purge := range w.writes {
		if purge.value != "" || purge.trashes || !applied.has(purge.revision) {
			continue
		}
		if found == nil {
			found = anywhere(state)
		}
		for _, old := range purge.replaces {
			if slices.Contains(found, old.value) && !w.acceptedBeside(d, old, purge.revision) {
				fail("purged", "%s has %s=%.20s, which %s purged", d.name, old.path, old.value, w.label(purge.revision))
			}
			w.stats["purged values found gone"]++
		}
	}
}

func anywhere(state *records.State) []string {
	current, trash := everything(state)
	values := slices.Concat(current, trash, held(state, "", ""))
	for _, path := range state.Paths(true) {
		history, _ := state.History(path)
		for _, v := range history {
			values = append(values, v.Value)
		}
	}
	return values
}
