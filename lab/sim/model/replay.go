package model

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/lab/sim/env"
)

// premises are all that a device's records may depend on.
type premises struct{ holds, acts, used, omitted string }

// sighting is the records first seen on some premises.
type sighting struct {
	device string
	digest format.Hash
}

// CheckRecords checks the records that c finds on a device's disk, and reports whether the owner must be warned of others.
func (mo *Model) CheckRecords(d *Device, c *core.Core) (mustWarn bool) {
	disk := d.Disk
	if c.Replica.Joining() || !mo.RosterOf(disk.Acts).Get(c.Replica.ID()).Paired() {
		return false
	}
	mo.checkRolls(d, c)
	state := env.Must(c.Replica.Records())
	used := mo.usedIn(c.Replica.Statements.Draft(), disk)
	mo.checkAgreedStands(d, used)
	holes, omitted := mo.Holes(disk, used), mo.Omitted(disk, c.Replica.ID(), used)
	old := mo.MergeOld(disk, c.Replica.ID(), disk.Holds, used)
	provisional := mo.provisional(d, c)
	ahead := c.Replica.IsRestored() && !omitted.Empty() // It shows the given-up edits that it has.
	if holes.Empty() && old.Salvaged.Empty() && provisional.Empty() && !ahead {
		mo.checkSameRecords(d, premises{disk.Holds.key(), disk.Acts.key(), used.key(), omitted.Union(old.Edits).Union(old.Read).key()}, state)
	}
	applied := mo.Applied(disk.Holds, disk.Acts).Union(old.applied).Union(provisional).Union(mo.underAgreed(&disk.Holdings))
	mo.checkLateEdits(d, state, applied, provisional, c.Lacks())
	known := mo.FalsehoodsIn(used).Empty()
	merged, omitted := mo.Edits.Intersect(disk.Holds).Minus(omitted).Union(old.Edits), omitted.Union(old.Salvaged)
	switch {
	case known && old.suspects.Empty():
		mo.checkReplay(d, state, merged, applied, omitted)
		mo.checkPurges(d, state, mo.WithSealsRead(merged.Intersect(applied), old))
	case known:
		mo.checkDoubted(d, state, merged, applied, omitted, old)
	}
	_, _, heldCount := state.Counts()
	if mustWarn = heldCount > 0 || !holes.Empty(); mustWarn && !Warns(c) {
		env.Fail("warning", "%s does not say that it stores values which it does not show", d.Name)
	}
	return mustWarn && used.key() == disk.Used.key()
}

func (mo *Model) takenAsApplied(k *Revision) (taken Set) {
	for r := range mo.In(mo.SetOf(k)) {
		listed := slices.DeleteFunc(slices.Clone(k.Op.Applied), func(t format.Ref) bool { return t.Author != r.Author })
		if len(listed) == 0 || mo.Closure(listed).Has(r) {
			taken = taken.With(r)
		}
	}
	return taken
}

func (mo *Model) checkSameRecords(d *Device, s premises, state *records.State) {
	first, seen := mo.sightings[s]
	switch digest := state.LiveDigest(); {
	case !seen:
		mo.sightings[s] = sighting{d.Name, digest}
	case first.digest != digest:
		env.Fail("same-records", "%s has other records than %s had with the same history, acts and checkpoints", d.Name, first.device)
	default:
		mo.env.Stats["records equal to another's"]++
	}
}

func (mo *Model) checkReplay(d *Device, state *records.State, merged, applied, omitted Set) {
	replayed := mo.replay(merged, applied)
	same := state.LiveDigest() == replayed.LiveDigest()
	if !same && omitted.Empty() && !mo.MadeUp.Intersect(d.Disk.Holds).Empty() {
		// While its history was lacked, a copy may have ended the path or the date of a change that it descends from.
		same = Summary(state) == Summary(replayed)
	}
	if !omitted.Empty() {
		// A lost edit may count as nothing, as held if it was salvaged, or in full if a concurrent checkpoint has it.
		ours, most := mo.liveValues(state), mo.liveValues(replayed)
		least := most
		for _, applied := range []Set{applied.Minus(omitted), applied} {
			values := mo.liveValues(mo.replay(merged.Union(omitted), applied))
			least, most = least.Intersect(values), most.Union(values)
		}
		same = ours.Minus(most).Empty() && least.Minus(ours).Empty()
	}
	if !same {
		env.Fail("replay", "%s has %s, but the whole history gives %s", d.Name, Summary(state), Summary(replayed))
	}
	mo.env.Stats["records equal to a replay"]++
}

// ownersValues returns the edits whose values are shown or in the trash.
func (mo *Model) ownersValues(state *records.State) Set {
	return mo.editsOf(slices.Concat(Everything(state)))
}

func (mo *Model) editsOf(values []string) (edits Set) {
	for _, value := range values {
		if write := mo.Values[value]; value != "" && write != nil {
			edits = edits.With(write.Revision)
		}
	}
	return edits
}

// liveValues is ownersValues without the history of what is in the trash. As in LiveDigest, history is left
// out because it depends on when checkpoints were written. checkPurges sees that nothing purged is in it.
func (mo *Model) liveValues(state *records.State) Set {
	values, _ := Everything(state)
	for _, r := range state.List(true) {
		for _, v := range env.Must(state.History(r.Path)) {
			if r.Trashed && !v.Replaced {
				values = append(values, v.Value, strings.TrimPrefix(v.Field, records.FieldFile))
			}
		}
	}
	return mo.editsOf(values)
}

func Summary(state *records.State) string {
	current, trash := Everything(state)
	short := func(values []string) string {
		for i, v := range values {
			values[i] = v[:min(len(v), 12)]
		}
		return "[" + List(slices.DeleteFunc(values, func(v string) bool { return v == "" })) + "]"
	}
	return short(current) + ", in the trash " + short(trash) + ", held " + short(Held(state, "", ""))
}

// replay merges some edits from their bodies alone.
func (mo *Model) replay(edits, applied Set) *records.State {
	var batches []records.Batch
	for r := range mo.In(edits) {
		b := records.Batch{Origin: records.Origin{Author: r.Author, Seq: r.Seq, Rev: r.Hash, Time: r.Time}, Held: !applied.Has(r)}
		if r.Op != nil && r.Op.Original != nil {
			b.Original = *r.Op.Original
		}
		if b.Body = slices.Clone(mo.plaintext(r)); b.Body != nil {
			if r.Op != nil && slices.ContainsFunc(r.Op.Follows, func(t format.Ref) bool { return !applied.Has(mo.ByHash[t.Hash]) }) {
				codec.Quarantine(b.Body)
			}
			batches = append(batches, b)
		}
	}
	return env.Must(records.Load(nil, batches))
}

// plaintext opens an edit with the key from any grant. It is nil for one that no disk has had.
func (mo *Model) plaintext(r *Revision) []byte {
	if r.plain != nil || r.sealed == nil {
		return r.plain
	}
	vault := mo.Revisions[0].Hash
	for _, a := range mo.Revisions {
		if _, known := mo.keyring[r.Key]; known || a.Kind != format.Keys {
			continue
		}
		if i := slices.IndexFunc(a.Op.Grants, func(g format.Grant) bool { return slices.Contains(g.IDs, r.Key) }); i >= 0 {
			g := a.Op.Grants[i]
			keys := env.Must(mo.Keys[g.To].Author.Open(format.Sum("grant", vault[:], g.To[:]), g.Sealed))
			for key := range slices.Chunk(keys, len(crypt.Secret{})) {
				mo.keyring[crypt.Secret(key).ID()] = crypt.Secret(key)
			}
		}
	}
	r.plain = env.Must(mo.keyring.Open(format.Sum("body", vault[:], r.Author[:]), r.sealed))
	return r.plain
}

// checkPurges requires that what a purge removed is nowhere: not shown, in the trash, held, or in a record's history.
func (mo *Model) checkPurges(d *Device, state *records.State, applied Set) {
	var found []string
	for _, purge := range mo.Writes {
		if purge.Value != "" || purge.Trashes || !applied.Has(purge.Revision) {
			continue
		}
		if found == nil {
			found = anywhere(state)
		}
		for _, old := range purge.Replaces {
			if slices.Contains(found, old.Value) && !mo.acceptedBeside(d, old, purge.Revision) {
				env.Fail("purged", "%s has %s=%.20s, which %s purged", d.Name, old.Path, old.Value, mo.Label(purge.Revision))
			}
			mo.env.Stats["purged values found gone"]++
		}
	}
}

func anywhere(state *records.State) []string {
	current, trash := Everything(state)
	values := slices.Concat(current, trash, Held(state, "", ""))
	for _, path := range state.Paths(true) {
		history, _ := state.History(path)
		for _, v := range history {
			values = append(values, v.Value)
		}
	}
	return values
}

func List(words []string) string {
	if len(words) == 0 {
		return "none"
	}
	slices.Sort(words)
	return strings.Join(slices.Compact(words), " ")
}
