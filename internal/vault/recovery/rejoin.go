package recovery

import (
	"errors"
	"io"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/timeline"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Rejoiner takes over an earlier store, or lets its own be taken over.
type Rejoiner struct {
	local       *local.Store
	trust       *trust.Acts
	checkpoints *checkpoint.Set
	lineage     *checkpoint.Lineage
	attic       *checkpoint.Attic
	timeline    *timeline.Timeline
	carried     *carried.List
	gate        *mail.Gate
	unread      *servers.Unread
	places      *servers.Places
	current     *content.Current
	wanted      *wanted.Chunks
	readback    *wanted.Readback
	joining     *peering.Joining
	rollback    *peering.Rollback
	reader      *content.Replayer
	horizon     *erase.Horizon
	eraser      *erase.Eraser
	keys        *keys.Ring
	rand        io.Reader
	seal        crypt.SealFunc
	replica     Replica
	tx          *txn.Tx
	chunks      *local.ChunkSet
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Records() (*records.State, error)
	Attach(rev *format.Revision, own bool) error
	Enact(acts ...*format.Revision)
	KeepEarlierKeys(keys []crypt.OpeningKey)
	OpeningKeys() []crypt.OpeningKey
	Review()
	SaveAs(draft records.Draft, op *format.Op) (last format.Hash, err error)
	Secrets() Secrets
	ShareKeys(forWriting bool) error
	Sign(h format.Header) (*format.Revision, error)
	Writable() error
}

// NewRejoiner returns a replica's Rejoiner.
func NewRejoiner(
	h *checkpoint.History, gate *mail.Gate, timeline *timeline.Timeline, servers *servers.Parts, content *content.Parts,
	wanted *wanted.Parts, peering *peering.Parts, erase *erase.Parts, replica Replica,
) *Rejoiner {
	return &Rejoiner{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, rand: h.Local.Rand, seal: h.Local.Seal, trust: h.Trust,
		carried: h.Carried, checkpoints: h.Checkpoints, attic: h.Attic, lineage: h.Lineage, keys: content.Keys, current: content.Current,
		reader: content.Replayer, wanted: wanted.Chunks, readback: wanted.Readback, horizon: erase.Horizon, eraser: erase.Eraser,
		gate: gate, timeline: timeline, replica: replica, places: servers.Places, unread: servers.Unread, joining: peering.Joining,
		rollback: peering.Rollback,
	}
}

// openCarriedEdit decrypts an edit.
func (rj *Rejoiner) openCarriedEdit(o *carried.Entry, keys crypt.Keyring) ([]byte, error) {
	if o.Source == carried.FromBody {
		return rj.openBody(o, keys)
	}
	if o.Inherited && !o.Resealed {
		key := rj.replica.Secrets().Derive("inherited edits")
		return crypt.Keyring{key.ID(): key}.Open(o.Ref.Hash, o.Body)
	}
	return keys.Open(rj.local.ContentContext("body", o.Ref.Author), o.Body)
}

// hasRevision reports whether the vault has a revision, stored or erased.
func (rj *Rejoiner) hasRevision(ref format.Ref) bool {
	return rj.local.Graph.Holds(ref) && rj.checkpoints.Holes().Edits[ref.Hash] != ref || rj.current.HasOld(ref)
}

// HandOver gives the vault what the carried edits have and it lacks. All of it is one transaction with
// dropping them, so a crash leaves either the carried edits or their copies. w opens the previous stores' keys.
// In a recovery, was lists the folder's identities until then.
func (rj *Rejoiner) HandOver(w Secrets, was ...format.DeviceID) {
	rj.attachStranded()
	rj.showJoined()
	readable := func(o carried.Entry) bool {
		return !o.IsParked() && (!o.Waiting || o.Orphan && was != nil || o.IsEdit() && rj.keys.Fits(o.Body))
	}
	if rj.replica.Writable() != nil || rj.local.Restored != 0 || !slices.ContainsFunc(rj.carried.Entries(), readable) {
		return
	}
	if _, err := rj.replica.Records(); err != nil {
		return
	}
	h := HandOver{Rejoiner: rj, keys: rj.InheritedKeys(w), PreviousStores: map[format.DeviceID]*carried.Store{}, Brought: map[format.DeviceID]*format.Brought{}}
	for _, o := range rj.carried.Entries() {
		if o.PreviousStore != nil {
			h.PreviousStores[*o.Store] = o.PreviousStore
		}
	}
	h.lackedOld = h.lackedOldEdits()
	h.attachOriginals()
	if rj.replica.Writable() != nil {
		return // One of them has unpaired this device.
	}
	h.takeKeys()
	h.lostKeys = h.openLostKeys(w)
	h.strandedApplies, h.was = rj.carried.Applier(), was
	err := rj.replica.ShareKeys(false)
	if err == nil {
		err = h.copyAll()
	}
	rj.tx.Fail(err) // Half a hand-over must not be written.
}

// HandOver is the work of one HandOver.
type HandOver struct {
	*Rejoiner
	keys           crypt.Keyring // this device's and the previous stores'
	lostKeys       crypt.Keyring // those, and the keys from swept slots
	PreviousStores map[format.DeviceID]*carried.Store
	Brought        map[format.DeviceID]*format.Brought
	// lackedOld are the edits that only a seal can bring as they are, and that the vault lacked before any was attached.
	lackedOld map[format.Hash]bool
	folders   map[format.DeviceID]*edit.EarlierFolder // the answers of FolderOf

	strandedApplies func(format.Ref) bool
	was             []format.DeviceID
}

func (h *HandOver) lackedOldEdits() map[format.Hash]bool {
	lacked := map[format.Hash]bool{}
	for _, o := range h.carried.Entries() {
		if h.trust.BeganOld() && o.Source == carried.FromEdit && !h.hasRevision(o.Ref) {
			lacked[o.Ref.Hash] = true
		}
	}
	return lacked
}

func (h *HandOver) previousStoreOf(o *carried.Entry) *carried.Store {
	if o.Store != nil && h.PreviousStores[*o.Store] != nil {
		return h.PreviousStores[*o.Store]
	}
	return &carried.Store{Lineage: []format.DeviceID{h.local.ID}}
}

// lost reports whether another device or the paper key removed a store or its sponsor, so that a thief may have had it.
func (h *HandOver) lost(e *carried.Store) bool {
	if e.Unproved || slices.ContainsFunc(e.RemovedBy, func(id format.DeviceID) bool { return h.trust.Roster().Get(id).Paired() }) {
		return true
	}
	// Renewing does not undo a removal, so the question goes back to the last identity that the vault admitted.
	for _, id := range e.Lineage {
		m := h.trust.Roster().Get(id)
		if e.RemovedByAnother(m) {
			return true
		}
		if m != nil && m.Voucher != nil {
			return false
		}
	}
	// The vault has not heard of its recovery, and may have removed it under the keys that it had before.
	for _, id := range e.Earlier {
		if m := h.trust.Roster().Get(id); m != nil && m.Voucher != nil {
			if e.RemovedByAnother(m) {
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
func (h *HandOver) trusts(e *carried.Store, author format.DeviceID) bool {
	if slices.Contains(e.Lineage, author) {
		return !h.lost(e) && !e.RemovedByAnother(h.trust.Roster().Get(author))
	}
	return h.trust.Roster().Get(author).Paired()
}

// applies reports whether a carried edit's copy takes effect, or else is held.
func (h *HandOver) applies(o *carried.Entry) bool {
	e := h.previousStoreOf(o)
	stillPaired := slices.ContainsFunc(e.Lineage, func(id format.DeviceID) bool { return h.trust.Roster().Get(id).Paired() })
	switch {
	case o.Held || o.Doubtful:
		return false
	case o.Stranded:
		return o.Agreed || h.copyApplies(o.Ref)
	case o.Source == carried.FromVersion1:
		author := h.trust.Roster().Get(o.Ref.Author)
		return !o.Inherited || !h.hasRevision(o.Ref) && (author == nil || author.Removals == nil)
	case stillPaired && slices.Contains(e.Lineage, o.Ref.Author):
		// Its removal may be on its way. That would hold the original, but has no say over a copy.
		return false
	case o.Source == carried.FromSnapshot:
		// Only the snapshots' signers, and the store, say who wrote it.
		distrusted := func(id format.DeviceID) bool { return !h.trusts(e, id) }
		return !h.lost(e) && h.trusts(e, o.Ref.Author) && !slices.ContainsFunc(e.Summarizers, distrusted)
	}
	return o.Signed != nil && h.trusts(e, o.Ref.Author)
}

// attachOriginals stores, as they are, the revisions of paired devices whose parents the vault has. A
// removal that is still on its way then judges them like any other. The store's own decisions on
// members and servers stay out, and so does all that descends from them.
func (h *HandOver) attachOriginals() {
	defer h.replica.Enact()
	for i := range h.carried.Entries() {
		o := &h.carried.Entries()[i]
		if o.Signed == nil || h.local.Graph.Holds(o.Ref) || !h.trust.Roster().Get(o.Ref.Author).Paired() || !h.trusts(h.previousStoreOf(o), o.Ref.Author) {
			continue
		}
		rev, err := format.ParseRevision(h.local.Vault, format.Signed{Header: o.Signed.Header, Sig: o.Signed.Sig, Body: o.Body})
		if err != nil || rev.Version < format.Version || !h.local.Graph.HoldsAll(rev.Parents) || h.gate.Authentic(h.trust.Roster(), rev) != nil {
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
		if h.replica.Attach(rev, false) == nil && o.IsEdit() {
			h.Count(o, false)
		}
	}
}

// takeKeys keeps those of the previous stores' keys that the vault's acts name. Copies need no others.
func (h *HandOver) takeKeys() {
	for _, a := range h.trust.Roster().Of(format.Keys) {
		for _, g := range a.Op.Grants {
			for _, id := range g.IDs {
				if key, ok := h.keys[id]; ok && !h.Rejoiner.keys.Has(id) {
					h.Rejoiner.keys.Keyring[id] = key
					h.current.Replace(nil)
				}
			}
		}
	}
}

// copyAll writes the copies, says what came, and drops the carried edits. One whose key neither the
// store nor the vault has goes on waiting for it.
func (h *HandOver) copyAll() error {
	announce := slices.ContainsFunc(h.carried.Entries(), func(o carried.Entry) bool { return o.PreviousStore != nil && !o.Waiting })
	state, err := h.replica.Records()
	if err != nil {
		return err
	}
	// All are drafted before any is saved, since saving one may call for merging the records anew.
	var copies []Copied
	waiting := map[*carried.Entry]bool{}
	for i := range h.carried.Entries() {
		o := &h.carried.Entries()[i]
		if o.IsParked() {
			waiting[o] = true
			continue
		}
		if o.Source == carried.FromBase {
			copies = append(copies, h.copyBase(state, o)...)
		}
		if !o.IsEdit() {
			continue
		}
		if h.needsNoCopy(o) {
			if h.lackedOld[o.Ref.Hash] && h.current.HasOld(o.Ref) {
				h.Count(o, !h.lineage.OldShown()(o.Ref))
			}
			continue
		}
		data, err := h.openCarriedEdit(o, h.keysFor(o))
		if waiting[o] = errors.Is(err, crypt.ErrNoKey); waiting[o] && o.Orphan && h.was != nil {
			h.carried.NoteUnopenable(o)
		}
		if err == nil {
			if copies = append(copies, h.copy(state, o, data, h.applies(o))); len(copies) > 1 {
				h.linkCopies(copies[len(copies)-2], copies[len(copies)-1], o)
			}
		}
	}
	for _, c := range copies {
		if _, err := h.replica.SaveAs(c.Draft, c.Op); err != nil {
			return err
		}
	}
	if err := h.handOverPurges(); err != nil {
		return err
	}
	if err := h.nameAttachments(); err != nil {
		return err
	}
	if !h.isAlone() {
		h.carried.RememberStrandedTips()
	}
	h.keepLostGrants(waiting)
	h.dropCarriedEdits(waiting)
	if !announce && len(h.Brought) == 0 {
		return nil
	}
	return h.announce()
}

// nameAttachments saves the carried edits' chunks that the records have and the history may not go on naming. A checkpoint
// leaves out a held attachment that no device could fetch, and its edit needs no copy. Such a checkpoint may be
// on its way, and this device locked by then, so only an edit of its own is sure to keep a held one.
func (h *HandOver) nameAttachments() error {
	state, err := h.replica.Records()
	if err != nil {
		return err
	}
	brought := map[format.Hash]bool{}
	for _, o := range h.carried.Entries() {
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
	_, err = h.replica.SaveAs(codec.Naming(slices.Compact(chunks)), nil)
	return err
}

// needsNoCopy reports whether the vault has a carried edit, and would gain nothing by a copy.
func (h *HandOver) needsNoCopy(o *carried.Entry) bool {
	if o.Source == carried.FromVersion1 {
		return h.current.HasOld(o.Ref) || o.Inherited && h.hasRevision(o.Ref) && (o.Delivered || h.local.Graph.Get(o.Ref.Hash) != nil)
	}
	// The vault may be holding an edit only because its author was suspended.
	return h.hasRevision(o.Ref) && (h.trust.Roster().Get(o.Ref.Author).Paired() || !h.applies(o))
}

func (h *HandOver) copy(state *records.State, o *carried.Entry, data []byte, applies bool) (c Copied) {
	how := edit.HowToCopy{Hold: !applies || o.Source != carried.FromVersion1 && h.current.DoubtsOld(o.First())}
	// The vault may only seem to have an original of version 1, and a bare body names none.
	if o.Source != carried.FromVersion1 && o.Source != carried.FromBody {
		c.Op = &format.Op{Original: new(o.First())}
		how.Had = h.hasRevision(o.Ref) || h.hasRevision(o.First())
	}
	how.Links = o.Source == carried.FromEdit // A save over a stranded edit names that alone.
	if o.Source == carried.FromSnapshot && o.Store != nil {
		how.Folder = h.FolderOf(*o.Store)
	}
	var held bool
	if c.Draft, held = edit.Copy(state, data, how); len(c.Draft.Bodies) > 0 {
		h.Count(o, held)
	}
	return c
}

// dropCarriedEdits erases all but the waiting carried edits and their previous stores, which lose their keys.
func (h *HandOver) dropCarriedEdits(waiting map[*carried.Entry]bool) {
	needed := map[*carried.Store]bool{}
	for o, waits := range waiting {
		if waits {
			needed[h.previousStoreOf(o)] = true
		}
	}
	var kept []carried.Entry
	for i, o := range h.carried.Entries() {
		if !waiting[&h.carried.Entries()[i]] && !needed[o.PreviousStore] {
			h.tx.Put(kv.CarriedEdits, o.Key(), nil)
			continue
		}
		if o.PreviousStore != nil {
			o.PreviousStore.Keys = nil
		}
		o.Waiting = true
		kept = append(kept, o)
		h.tx.Put(kv.CarriedEdits, o.Key(), format.Encode(&o))
	}
	h.carried.Keep(kept)
	h.tx.Mark(txn.Status | txn.Scrub)
	h.wanted.DropChunks()
}

// linkCopies marks the copies of two revisions as one edit, if the originals were and neither copy is empty.
func (rj *Rejoiner) linkCopies(before, c Copied, of *carried.Entry) {
	if of.Signed == nil || before.Op == nil || c.Op == nil || len(before.Draft.Bodies) == 0 || len(c.Draft.Bodies) == 0 {
		return
	}
	rev, err := format.ParseRevision(rj.local.Vault, format.Signed{Header: of.Signed.Header, Sig: of.Signed.Sig, Body: of.Body})
	if err == nil && rev.Op != nil && rev.Op.Continues && before.Op.Original != nil && before.Op.Original.Author == c.Op.Original.Author {
		before.Op.More, c.Op.Continues = true, true
	}
}

// showJoined has such a device sign an empty hand-over, which reaches peers as any revision does.
func (rj *Rejoiner) showJoined() {
	if rj.joining.LacksOwnAdmission() && rj.local.Graph.Top(rj.local.ID) == 0 && !rj.carried.HandingOver() && !rj.local.IsRestored() && rj.replica.Writable() == nil {
		err := rj.replica.ShareKeys(false) // Upkeep puts grants off during a transfer, and the device may be locked before that ends.
		if err == nil {
			err = (&HandOver{Rejoiner: rj}).announce()
		}
		rj.tx.Fail(err)
	}
}
