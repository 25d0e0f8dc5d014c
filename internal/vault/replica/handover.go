package replica

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/copying"
	"keystead.example/keystead/internal/vault/txn"
)

// hasRevision reports whether the vault has a revision, stored or erased.
func (r *Replica) hasRevision(ref format.Ref) bool {
	return r.local.Graph.Holds(ref) && r.checkpoints.Holes().Edits[ref.Hash] != ref || r.hasOld(ref)
}

// HandingOver reports whether this device has yet to hand over what its folder's earlier store held.
func (r *Replica) HandingOver() bool {
	return slices.ContainsFunc(r.carriedEdits, func(o carriedEdit) bool { return !o.Waiting })
}

// toHandOver counts the edits that may be in no other store, and are not in this one's history yet.
func (r *Replica) toHandOver() (count int) {
	for _, o := range r.carriedEdits {
		if !o.Waiting && o.isEdit() {
			count++
		}
	}
	return count
}

// HandedOver returns what a device brought when it was paired, or false if it has not said.
func (r *Replica) HandedOver(id format.DeviceID) (brought []format.Brought, ok bool) {
	for _, a := range r.trust.Roster().Of(format.HandOver) {
		if a.Author == id {
			brought, ok = append(brought, a.Op.Brought...), true
		}
	}
	return brought, ok
}

// HoldsHandOver reports whether every edit that a device's hand-overs count is stored, with the attachments that it can give.
func (r *Replica) HoldsHandOver(id format.DeviceID) bool {
	if p := r.peers.Get(id); p != nil && r.HasChunksFor(p) && !r.WaitsForRoom() {
		return false
	}
	return !slices.ContainsFunc(r.trust.Roster().Of(format.HandOver), func(a *format.Revision) bool { return a.Author == id && !r.local.Graph.Holds(a.Ref()) })
}

// handOver gives the vault what the carried edits have and it lacks. All of it is one transaction with
// dropping them, so a crash leaves either the carried edits or their copies. w opens the previous stores' keys.
func (r *Replica) handOver(w writer) {
	r.showJoined()
	readable := func(o carriedEdit) bool { return !o.Waiting || o.isEdit() && r.keys.Fits(o.Body) }
	if r.writable() != nil || r.state.Restored != 0 || !slices.ContainsFunc(r.carriedEdits, readable) {
		return
	}
	if _, err := r.Records(); err != nil {
		return
	}
	h := rejoining{Replica: r, keys: r.inheritedKeys(w), previousStores: map[format.DeviceID]*previousStore{}, brought: map[format.DeviceID]*format.Brought{}}
	for _, o := range r.carriedEdits {
		if o.PreviousStore != nil {
			h.previousStores[*o.Store] = o.PreviousStore
		}
	}
	h.lackedOld = h.lackedOldEdits()
	h.attachOriginals()
	if r.writable() != nil {
		return // One of them has unpaired this device.
	}
	h.takeKeys()
	err := r.shareKeys(false)
	if err == nil {
		err = h.copyAll()
	}
	r.tx.Fail(err) // Half a hand-over must not be written.
}

// rejoining is the work of one handOver.
type rejoining struct {
	*Replica
	keys           crypt.Keyring // this device's and the previous stores'
	previousStores map[format.DeviceID]*previousStore
	brought        map[format.DeviceID]*format.Brought
	// lackedOld are the edits that only a seal can bring as they are, and that the vault lacked before any was attached.
	lackedOld map[format.Hash]bool
	folders   map[format.DeviceID]*copying.Folder // the answers of folderOf
}

func (h *rejoining) lackedOldEdits() map[format.Hash]bool {
	lacked := map[format.Hash]bool{}
	for _, o := range h.carriedEdits {
		if h.trust.BeganOld() && o.Source == fromEdit && !h.hasRevision(o.Ref) {
			lacked[o.Ref.Hash] = true
		}
	}
	return lacked
}

func (h *rejoining) previousStoreOf(o *carriedEdit) *previousStore {
	if o.Store != nil && h.previousStores[*o.Store] != nil {
		return h.previousStores[*o.Store]
	}
	return &previousStore{Lineage: []format.DeviceID{h.local.ID}}
}

// removedByAnother reports whether a device was removed other than by a store's renewing itself.
func (e *previousStore) removedByAnother(m *membership.Member) bool {
	return m != nil && slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return !slices.Contains(e.Lineage, a.Author) })
}

// lost reports whether another device or the paper key removed a store or its sponsor, so that a thief may have had it.
func (h *rejoining) lost(e *previousStore) bool {
	if e.Unproved || slices.ContainsFunc(e.RemovedBy, func(id format.DeviceID) bool { return h.trust.Roster().Get(id).Paired() }) {
		return true
	}
	// Renewing does not undo a removal, so the question goes back to the last identity that the vault admitted.
	for _, id := range e.Lineage {
		m := h.trust.Roster().Get(id)
		if e.removedByAnother(m) {
			return true
		}
		if m != nil && m.Voucher != nil {
			return false
		}
	}
	// The vault has not heard of its recovery, and may have removed it under the keys that it had before.
	for _, id := range e.Earlier {
		if m := h.trust.Roster().Get(id); m != nil && m.Voucher != nil {
			if e.removedByAnother(m) {
				return true
			}
			break
		}
	}
	// The vault has not admitted it. If its sponsor is out, a thief may have paired it.
	for _, id := range slices.Concat(e.Lineage, e.Sponsors) {
		if m := h.trust.Roster().Get(id); m != nil {
			if !m.Paired() {
				return true
			}
			break
		}
	}
	// A recovery removes every device, those that it had not heard of too.
	return slices.ContainsFunc(h.trust.Roster().Takeovers(), func(a *format.Revision) bool { return !slices.Contains(e.Recoveries, a.Hash) })
}

// trusts reports whether what a device signed applies when it comes from a previous store.
func (h *rejoining) trusts(e *previousStore, author format.DeviceID) bool {
	if slices.Contains(e.Lineage, author) {
		return !h.lost(e) && !e.removedByAnother(h.trust.Roster().Get(author))
	}
	return h.trust.Roster().Get(author).Paired()
}

// applies reports whether a carried edit's copy takes effect, or else is held.
func (h *rejoining) applies(o *carriedEdit) bool {
	e := h.previousStoreOf(o)
	stillPaired := slices.ContainsFunc(e.Lineage, func(id format.DeviceID) bool { return h.trust.Roster().Get(id).Paired() })
	switch {
	case o.Held || o.Doubtful:
		return false
	case o.Source == fromVersion1:
		author := h.trust.Roster().Get(o.Ref.Author)
		return !o.Inherited || !h.hasRevision(o.Ref) && (author == nil || author.Removals == nil)
	case stillPaired && slices.Contains(e.Lineage, o.Ref.Author):
		// Its removal may be on its way. That would hold the original, but has no say over a copy.
		return false
	case o.Source == fromSnapshot:
		// Only the snapshots' signers, and the store, say who wrote it.
		distrusted := func(id format.DeviceID) bool { return !h.trusts(e, id) }
		return !h.lost(e) && h.trusts(e, o.Ref.Author) && !slices.ContainsFunc(e.Summarizers, distrusted)
	}
	return o.Signed != nil && h.trusts(e, o.Ref.Author)
}

// attachOriginals stores, as they are, the revisions of paired devices whose parents the vault has. A
// removal that is still on its way then judges them like any other. The store's own decisions on
// members and servers stay out, and so does all that descends from them.
func (h *rejoining) attachOriginals() {
	defer h.enact()
	for i := range h.carriedEdits {
		o := &h.carriedEdits[i]
		if o.Signed == nil || h.local.Graph.Holds(o.Ref) || !h.trust.Roster().Get(o.Ref.Author).Paired() || !h.trusts(h.previousStoreOf(o), o.Ref.Author) {
			continue
		}
		rev, err := format.ParseRevision(h.self.Vault, format.Signed{Header: o.Signed.Header, Sig: o.Signed.Sig, Body: o.Body})
		if err != nil || rev.Version < format.Version || !h.local.Graph.HoldsAll(rev.Parents) || h.authentic(h.trust.Roster(), rev) != nil {
			continue
		}
		if rev.Kind == format.Seal && slices.ContainsFunc(h.previousStoreOf(o).OldActs, func(a format.Hash) bool { return h.trust.Get(a) == nil }) {
			continue
		}
		harmless := slices.Contains([]format.Kind{format.Edit, format.Seal, format.Keys, format.Evidence, format.HandOver}, rev.Kind)
		// A roll that only this folder had would suspend its own new keys.
		if !harmless && slices.Contains(h.previousStoreOf(o).Lineage, rev.Author) || h.trust.Roster().IsRoll(rev) {
			continue
		}
		if h.attach(rev, false) == nil && o.isEdit() {
			h.count(o, false)
		}
	}
}

// takeKeys keeps those of the previous stores' keys that the vault's acts name. Copies need no others.
func (h *rejoining) takeKeys() {
	for _, a := range h.trust.Roster().Of(format.Keys) {
		for _, g := range a.Op.Grants {
			for _, id := range g.IDs {
				if key, ok := h.keys[id]; ok && !h.Replica.keys.Has(id) {
					h.Replica.keys.Keyring[id], h.records = key, nil
				}
			}
		}
	}
}

// copyAll writes the copies, says what came, and drops the carried edits. One whose key neither the
// store nor the vault has goes on waiting for it.
func (h *rejoining) copyAll() error {
	announce := slices.ContainsFunc(h.carriedEdits, func(o carriedEdit) bool { return o.PreviousStore != nil && !o.Waiting })
	state, err := h.Records()
	if err != nil {
		return err
	}
	// All are drafted before any is saved, since saving one may call for merging the records anew.
	var copies []copied
	waiting := map[*carriedEdit]bool{}
	for i := range h.carriedEdits {
		o := &h.carriedEdits[i]
		if !o.isEdit() {
			continue
		}
		if h.needsNoCopy(o) {
			if h.lackedOld[o.Ref.Hash] && h.hasOld(o.Ref) {
				h.count(o, !h.lineage.OldShown()(o.Ref))
			}
			continue
		}
		data, err := h.openCarriedEdit(o, h.keys)
		if waiting[o] = errors.Is(err, crypt.ErrNoKey); err == nil {
			if copies = append(copies, h.copy(state, o, data)); len(copies) > 1 {
				h.linkCopies(copies[len(copies)-2], copies[len(copies)-1], o)
			}
		}
	}
	for _, c := range copies {
		if _, err := h.save(c.draft, c.op); err != nil {
			return err
		}
	}
	if err := h.handOverPurges(); err != nil {
		return err
	}
	if err := h.nameAttachments(); err != nil {
		return err
	}
	h.dropCarriedEdits(waiting)
	if !announce && len(h.brought) == 0 {
		return nil
	}
	return h.announce()
}

// nameAttachments saves the carried edits' chunks that the records have and the history may not go on naming. A checkpoint
// leaves out a held attachment that no device could fetch, and its edit needs no copy. Such a checkpoint may be
// on its way, and this device locked by then, so only an edit of its own is sure to keep a held one.
func (h *rejoining) nameAttachments() error {
	state, err := h.Records()
	if err != nil {
		return err
	}
	brought := map[format.Hash]bool{}
	for _, o := range h.carriedEdits {
		for _, chunk := range o.Chunks {
			brought[chunk] = h.chunks.Has(chunk)
		}
	}
	chunks := state.AttachmentsWithout(func(chunk format.Hash) bool { return !h.chunks.Has(chunk) })
	chunks = slices.DeleteFunc(chunks, func(chunk format.Hash) bool { return !brought[chunk] })
	applied := state.AttachmentsWithout(func(format.Hash) bool { return true })
	held := slices.DeleteFunc(slices.Clone(chunks), func(chunk format.Hash) bool {
		_, applies := slices.BinarySearchFunc(applied, chunk, format.Hash.Compare)
		return applies
	})
	chunks = slices.Concat(checkpoint.UnnamedBy(chunks, h.checkpoints.Active(), h.lineage.Outside(h.checkpoints.Active())), checkpoint.UnnamedBy(held, nil, h.local.Graph.Chain(h.local.ID)))
	slices.SortFunc(chunks, format.Hash.Compare)
	_, err = h.save(codec.Naming(slices.Compact(chunks)), nil)
	return err
}

// announce signs the act that counts the copies.
func (h *rejoining) announce() error {
	op := &format.Op{Salvaged: h.previousStores == nil && h.brought != nil}
	for _, id := range slices.SortedFunc(maps.Keys(h.brought), format.DeviceID.Compare) {
		op.Brought = append(op.Brought, *h.brought[id])
	}
	op.Brought = op.Brought[:min(len(op.Brought), format.MaxMembers)]
	_, err := h.write(h.asSelf(), format.Header{Kind: format.HandOver, Op: op}, nil)
	return err
}

// needsNoCopy reports whether the vault has a carried edit, and would gain nothing by a copy.
func (h *rejoining) needsNoCopy(o *carriedEdit) bool {
	if o.Source == fromVersion1 {
		return h.hasOld(o.Ref) || o.Inherited && h.hasRevision(o.Ref) && (o.Delivered || h.local.Graph.Get(o.Ref.Hash) != nil)
	}
	// The vault may be holding an edit only because its author was suspended.
	return h.hasRevision(o.Ref) && (h.trust.Roster().Get(o.Ref.Author).Paired() || !h.applies(o))
}

// copied is a copy that is yet to be saved. Its draft may be empty.
type copied struct {
	draft records.Draft
	op    *format.Op
}

func (h *rejoining) copy(state *records.State, o *carriedEdit, data []byte) (c copied) {
	how := copying.How{Hold: !h.applies(o) || o.Source != fromVersion1 && h.doubtsOld(o.original())}
	if o.Source != fromVersion1 { // of which the vault may only seem to have the original
		c.op = &format.Op{Original: new(o.original())}
		how.Had = h.hasRevision(o.Ref) || h.hasRevision(o.original())
	}
	if o.Source == fromSnapshot {
		how.Folder = h.folderOf(*o.Store)
	}
	var held bool
	if c.draft, held = copying.Copy(state, data, how); len(c.draft.Bodies) > 0 {
		h.count(o, held)
	}
	return c
}

func (h *rejoining) count(o *carriedEdit, held bool) {
	author := o.original().Author
	b := h.brought[author]
	if b == nil {
		b = &format.Brought{Author: author, Name: cmp.Or(h.NameOf(author), h.previousStoreOf(o).Names[author], "unknown")}
		h.brought[author] = b
	}
	if b.Edits++; held {
		b.Held++
	}
}

// NameOf returns the name of a member, or of an author of edits that were handed over, or "".
func (r *Replica) NameOf(id format.DeviceID) string {
	if m := r.trust.Roster().Get(id); m != nil {
		return m.Name
	}
	for _, a := range r.trust.Roster().Of(format.HandOver) {
		if i := slices.IndexFunc(a.Op.Brought, func(b format.Brought) bool { return b.Author == id }); i >= 0 {
			return a.Op.Brought[i].Name
		}
	}
	return ""
}

// dropCarriedEdits erases all but the waiting carried edits and their previous stores, which lose their keys.
func (h *rejoining) dropCarriedEdits(waiting map[*carriedEdit]bool) {
	needed := map[*previousStore]bool{}
	for o, waits := range waiting {
		if waits {
			needed[h.previousStoreOf(o)] = true
		}
	}
	var kept []carriedEdit
	for i, o := range h.carriedEdits {
		if !waiting[&h.carriedEdits[i]] && !needed[o.PreviousStore] {
			h.tx.Put(kv.CarriedEdits, o.key(), nil)
			continue
		}
		if o.PreviousStore != nil {
			o.PreviousStore.Keys = nil
		}
		o.Waiting = true
		kept = append(kept, o)
		h.tx.Put(kv.CarriedEdits, o.key(), format.Encode(&o))
	}
	h.carriedEdits = kept
	h.tx.Mark(txn.Status | txn.Scrub)
	h.dropChunks()
}
