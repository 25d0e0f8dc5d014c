package model

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/lab/sim/env"
)

// CheckHandedOver requires that a folder which is paired again cannot be read before it has handed over.
func (mo *Model) CheckHandedOver(d *Device) {
	c := d.Core
	if c.Replica.Carried.HandingOver() && c.Replica.Author() != nil && !c.Replica.Joining() && !c.Replica.IsRestored() && c.Replica.Self().Paired() {
		env.Fail("hand-over", "%s can be read, and has yet to hand over what its folder held", d.Name)
	}
}

// CheckVouched is the second promise, with identify and CheckBody: a removed device's
// revision is stored only if it can have come from one that is not removed.
func (mo *Model) CheckVouched(d *Device, r *Revision, before *Holdings) {
	// A removal that this step has stored may have come after the revision, or in one envelope with it.
	// So a roll can only clear a device here.
	overruled := mo.withRolls(before.Acts, d.Disk)
	removed := func(id format.DeviceID) bool { return mo.RemovedIn(before.Acts, id) && mo.RemovedIn(overruled, id) }
	// What comes back from a device's own attic was checked when it first came.
	if !removed(r.Author) || d.TakingBack && before.Had.Has(r) {
		return
	}
	// The paper key vouches for the admissions that its roll has seen.
	if r.Kind != format.Remove && r.Kind.IsMembership() && mo.settles(d.Disk.Acts, r) {
		return
	}
	for id, ever := range mo.Ever {
		if id != d.ID && ever.Has(r) && !removed(id) {
			return
		}
	}
	// A restored device's own slot has what it had checked and stored before, under its own signature.
	forgot := mo.Copied[d.ID] && mo.Ever[d.ID].Has(r)
	if (forgot || mo.mayReadBack(d, r, before)) && !removed(d.ID) {
		return
	}
	copyHad := func(o *Device) bool { return o != d && o.ID == d.ID && (o.Disk.Had.Has(r) || o.Disk.Acts.Has(r)) }
	if slices.ContainsFunc(mo.Devices, copyHad) && !mo.RemovedIn(before.Acts, d.ID) {
		return
	}
	env.Fail("authentic", "%s stored %s on a removed device's word", d.Name, mo.Label(r))
}

// mayReadBack reports whether a revision is one that this very folder may fetch from the slots of keys that it has
// replaced, or had before it was paired again, for as long as a mailbox keeps those, by its clock or by its store's age.
// `replay` and `late-edit` require that an edit past the cut is held.
func (mo *Model) mayReadBack(d *Device, r *Revision, before *Holdings) bool {
	inert := []format.Kind{format.Edit, format.Keys, format.Servers, format.Evidence, format.Checkpoint}
	next := slices.Index(before.Selves, r.Author) + 1
	rejoined := next == 0 && len(before.Selves) > 0 && slices.Contains(mo.EarlierSelves(before.Selves[0]), r.Author)
	if !slices.Contains(inert, r.Kind) || next == 0 && !rejoined || next == len(before.Selves) {
		return false
	}
	for a := range mo.In(before.Acts) {
		if a.Kind == format.Admit && (rejoined || a.Op.Consent.Token == format.Hash{}) && a.Op.Device.ID() == before.Selves[next] {
			lived := d.Disk.Age - mo.bornAt[before.Selves[next]]
			return min(d.Wall().Sub(time.UnixMilli(a.Time)).Abs(), lived) <= wire.Retention+AgeSlack
		}
	}
	return false
}

func (mo *Model) CheckBody(d *Device, r *Revision, body []byte, before *Holdings) {
	if sha256.Sum256(body) != r.Body {
		env.Fail("authentic", "%s stored %s with an altered body", d.Name, mo.Label(r))
	}
	if r.Kind != format.Edit || r.sealed != nil {
		return
	}
	r.Key, r.sealed = format.KeyID(body), bytes.Clone(body)
	for _, id := range slices.SortedFunc(maps.Keys(mo.Keys), format.DeviceID.Compare) {
		if mo.RemovedIn(mo.withRolls(before.Acts, d.Disk), id) && slices.Contains(mo.KeysOf(before.Acts, id), r.Key) {
			env.Fail("secret", "%s wrote %s under a key that the removed %s knows", d.Name, mo.Label(r), mo.Name(id))
		}
	}
}

// CheckGranted requires the grants that the protocol does. Whoever writes with an author key
// leaves no paired member without a key that it has, or that it writes under.
func (mo *Model) CheckGranted(d *Device, written []*Revision) {
	var keys []format.KeyID
	for _, r := range written {
		if r.ByLinkKey() {
			continue
		}
		if keys = append(keys, mo.KeysOf(d.Disk.Acts, r.Author)...); r.Kind == format.Edit {
			keys = append(keys, r.Key)
		}
	}
	if keys == nil {
		return
	}
	for _, m := range d.Core.Replica.Roster().Members {
		if !m.Paired() {
			continue
		}
		granted := mo.KeysOf(d.Disk.Acts, m.ID)
		if i := slices.IndexFunc(keys, func(key format.KeyID) bool { return !slices.Contains(granted, key) }); i >= 0 {
			env.Fail("granted", "%s left %s without the key %.3x", d.Name, mo.Name(m.ID), keys[i][:])
		}
		for _, r := range written {
			r.Owed = append(r.Owed, m.ID)
		}
	}
}

// KeysOf returns the keys that some acts grant to a member.
func (mo *Model) KeysOf(acts Set, id format.DeviceID) (keys []format.KeyID) {
	for _, r := range mo.Revisions {
		if r.Kind != format.Keys || !acts.Has(r) {
			continue
		}
		for _, g := range r.Op.Grants {
			if g.To == id {
				keys = append(keys, g.IDs...)
			}
		}
	}
	// A key is made after those that it seals.
	for _, r := range slices.Backward(mo.Revisions) {
		if r.Kind == format.Keys && acts.Has(r) && r.Op.Earlier != nil && slices.Contains(keys, *r.Op.Fresh) {
			keys = append(keys, r.Op.Earlier.IDs...)
		}
	}
	return keys
}

// CheckMonotonic is the third promise.
func (mo *Model) CheckMonotonic(d *Device, before Set) {
	for _, r := range mo.Revisions {
		if before.Has(r) && !d.Disk.Holds.Has(r) {
			env.Fail("monotonic", "%s no longer holds %s", d.Name, mo.Label(r))
		}
		if d.Core.Replica.Graph().Holds(r.Ref()) != d.Disk.Holds.Has(r) {
			env.Fail("exact", "%s is wrong about whether it holds %s", d.Name, mo.Label(r))
		}
	}
}

// CheckHead holds the head that a device shows against its disk.
func (mo *Model) CheckHead(d *Device) {
	frontier := d.Core.Replica.Graph().Frontier()
	for _, t := range frontier {
		if r := mo.ByHash[t.Hash]; r == nil || !d.Disk.Holds.Has(r) {
			env.Fail("monotonic", "%s shows %s#%d in its head, but a crash would lose it", d.Name, mo.Name(t.Author), t.Seq)
		}
	}
	for _, r := range d.Disk.Log {
		if r.Seq > history.TopOf(frontier, r.Author) {
			env.Fail("monotonic", "the head of %s is behind its disk", d.Name)
		}
	}
}

func refs(traced []labhook.Ref) (out []format.Ref) {
	for _, r := range traced {
		out = append(out, format.Ref{Author: r.Author, Seq: r.Seq, Hash: r.Hash})
	}
	return out
}

// Provable reports whether a device holds a fork of an author's that calls for a proof.
func (mo *Model) Provable(d *Device, author format.DeviceID) bool {
	return slices.ContainsFunc(mo.Revisions, func(r *Revision) bool { return r.Author == author && mo.TwinsOn(d.Disk, r).Count() > 1 })
}

// NoteClaim records the tips that a device's statement gives for its own chain.
func (mo *Model) NoteClaim(d *Device, x labhook.Exchange) {
	tips, pair := history.Of(refs(x.Theirs), x.Peer), [2]format.DeviceID{d.ID, x.Peer}
	if !slices.ContainsFunc(mo.claims[pair], func(o []format.Ref) bool { return slices.Equal(o, tips) }) {
		mo.claims[pair] = append(mo.claims[pair], tips)
	}
}

// InheritClaims follows a renewal, after which a device still holds the statements that it read.
func (mo *Model) InheritClaims(old, renewed format.DeviceID) {
	for pair, tips := range maps.Clone(mo.claims) {
		if pair[0] == old {
			mo.claims[[2]format.DeviceID{renewed, pair[1]}] = slices.Clone(tips)
		}
	}
}

// Confessed reports whether an alarm without a proof rests on its author's own statement. That names
// a real revision which the device lacks, beside another tip, or with the number of one that the device stores.
func (mo *Model) Confessed(d *Device, f findings.Finding) bool {
	author := f.Devices[0]
	shows := func(tips []format.Ref) bool {
		return slices.ContainsFunc(tips, func(t format.Ref) bool {
			r := mo.ByHash[t.Hash]
			return r != nil && !d.Disk.Holds.Has(r) && slices.ContainsFunc(mo.Revisions, func(o *Revision) bool {
				apart := o.Author == author && !o.Past.Has(r) && !r.Past.Has(o)
				return apart && (slices.Contains(tips, o.Ref()) || o.Seq == r.Seq && d.Disk.Holds.Has(o))
			})
		})
	}
	return f.Confessed && mo.Forked[author] && !mo.Provable(d, author) && slices.ContainsFunc(mo.claims[[2]format.DeviceID{d.ID, author}], shows)
}
