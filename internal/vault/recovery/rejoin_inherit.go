package recovery

import (
	"errors"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
)

// CanBequeath says why a successor in this folder could not hand over all that this store holds.
func (rj *Rejoiner) CanBequeath() error {
	if state, err := rj.replica.Records(); err == nil && state.Newer() {
		return errors.New("this folder holds edits that were written by a later release: upgrade Keystead here first")
	}
	return rj.tx.Err()
}

// Inherit sets aside all that old, this folder's earlier store, holds: once this device has the whole
// vault, it hands over what the vault lacks. Both must be unlocked. Attachments go straight to commit,
// since they may not fit in memory. It writes to this device's disk, which is not in place yet.
func (rj *Rejoiner) Inherit(earlier RejoinerView, commit func([]kv.Write) error) error {
	old := earlier.rejoiner()
	old.replica.Review()
	rj.unread.SucceedKeys(old.replica.OpeningKeys(), old.ownLeases(), old.unread.FormerStatements())
	rj.places.InheritAbandoned(old.places, old.rollback.OwnDeposits())
	rj.replica.KeepEarlierKeys(old.replica.OpeningKeys())
	keys := old.InheritedKeys(old.replica.Secrets())
	spare := crypt.NewSecret(rj.rand)
	keys[spare.ID()] = spare
	reseal := func(o *carried.Entry, plaintext []byte) {
		o.Body = keys.Seal(rj.rand, spare.ID(), rj.local.ContentContext("body", o.Ref.Author), plaintext)
	}
	var all []carried.Entry
	for _, o := range old.carried.Entries() {
		if data, err := old.openCarriedEdit(&o, keys); o.Inherited && err == nil {
			o.Resealed = true
			reseal(&o, data)
		}
		if o.Store == nil {
			o.Store = &old.local.ID
		}
		if o.Waiting, o.Stranded = false, false; o.PreviousStore != nil {
			o.PreviousStore = new(*o.PreviousStore)
			o.PreviousStore.Keys = nil
		}
		all = append(all, o)
	}
	for _, n := range old.local.Graph.Log() {
		if n.Kind.HasValues() || n.Kind.IsAct() {
			all = append(all, old.carriedEditOf(n))
		}
	}
	sealed, oldSummarizers := old.sealedCarriedEdits()
	all = append(all, sealed...)
	inSeal := map[format.Hash]bool{}
	for _, o := range sealed {
		inSeal[o.Ref.Hash] = true
	}
	erased, lacks, readable := old.SnapshotValues()
	for _, b := range erased {
		o := entryOf(b)
		o.Store = &old.local.ID
		if inSeal[b.Rev] || old.local.Graph.Get(b.Rev) != nil {
			o.Source = carried.BesideEdit
		}
		reseal(&o, b.Body)
		all = append(all, o)
	}
	e := old.describeStore()
	e.Summarizers = append(e.Summarizers, oldSummarizers...)
	if e.Unread = !readable; readable {
		old.NoteSummarized(e, lacks)
	}
	var err error
	if e.Keys, err = rj.sealKeys(keys); err != nil {
		return err
	}
	for i, o := range append(all, carried.Entry{Store: &old.local.ID, PreviousStore: e, Chunks: e.SpineChunks(), Source: carried.FromStore}) {
		o.Place = uint64(i) + 1
		rj.carried.Add(o)
	}
	chunks := rj.InheritAttic(old)
	for _, o := range rj.carried.Entries() {
		chunks = append(chunks, o.Chunks...)
	}
	return errors.Join(rj.inheritChunks(old, chunks, commit), old.tx.Err())
}

// entryOf describes what a snapshot has kept of one edit. It leaves out the body.
func entryOf(b records.Batch) carried.Entry {
	o := carried.Entry{Ref: records.RefOf(b.Origin), Time: b.Time, Chunks: records.ChunksOf(b.Body), Held: b.Held, Source: carried.FromSnapshot}
	if b.Original.Seq != 0 {
		o.Original = &b.Original
	}
	return o
}

func (rj *Rejoiner) carriedEditOf(n *history.Node) carried.Entry {
	s := rj.trust.Signed(n)
	o := carried.Entry{Ref: n.Ref, Time: n.Time, Body: s.Body, Chunks: n.Chunks, Store: &rj.local.ID, Original: n.Original, Source: carried.FromEdit}
	if n.Kind != format.Edit {
		o.Source = carried.FromAct
	}
	// Whoever has had the store could have written anything to it.
	if rev, err := format.ParseRevision(rj.local.Vault, s); err == nil && rev.Whole() && rj.gate.Authentic(rj.trust.Roster(), rev) == nil {
		o.Signed = &format.Signed{Header: s.Header, Sig: s.Sig}
	}
	return o
}

// SnapshotValues returns the values that are in the snapshots, old ones too, and the edits that those have given up.
// Later edits are left out of this, or one that will be held could hide the value that it replaced.
func (rj *Rejoiner) SnapshotValues() (values []records.Batch, lacks []format.Ref, readable bool) {
	by := rj.lineage.JudgeNow()
	by.SnapshotsOnly = true
	merged, err := rj.reader.ReplayAs(rj.checkpoints.UsableBases(), rj.lineage.SealsOutside(rj.checkpoints.UsableBases()), by)
	if err != nil {
		return nil, nil, false // The store never showed what it cannot read.
	}
	rj.reader.Salvage(merged.State)
	return merged.State.BareWithPast(), merged.State.Lacks(), true
}

func (rj *Rejoiner) describeStore() *carried.Store {
	self := rj.trust.Self()
	e := &carried.Store{Names: map[format.DeviceID]string{}, Unproved: !rj.replica.Secrets().BelongTo(self.Identity)}
	for m := self; !slices.Contains(e.Lineage, m.ID); m = rj.trust.Roster().Get(m.Admission.Author) {
		if e.Lineage = append(e.Lineage, m.ID); !rj.trust.Renewed(m.Admission) {
			break
		}
	}
	for _, a := range slices.Backward(rj.trust.Roster().Chain(self)) {
		e.Sponsors = append(e.Sponsors, a.Author)
	}
	e.Earlier = rj.trust.Identities()[1:]
	for _, a := range self.Removals {
		e.RemovedBy = append(e.RemovedBy, a.Author)
	}
	for _, a := range rj.trust.Roster().Takeovers() {
		if rj.local.Graph.Holds(a.Ref()) {
			e.Recoveries = append(e.Recoveries, a.Hash)
		}
	}
	for _, a := range rj.trust.Roster().Acts {
		if a.Version < format.Version {
			e.OldActs = append(e.OldActs, a.Hash)
		}
	}
	for _, k := range rj.checkpoints.UsableBases() {
		e.Summarizers = append(e.Summarizers, k.Author)
	}
	for _, m := range rj.trust.Roster().Members {
		e.Names[m.ID] = m.Name
	}
	return e
}

var inheritedKeysContext = format.Sum("inherited keys")

// sealKeys seals keys to this device, and to the paper key in case it is recovered before they are handed over.
func (rj *Rejoiner) sealKeys(ring crypt.Keyring) (grants []format.Grant, err error) {
	var plain []byte
	for _, id := range keys.SortedIDs(ring) {
		key := ring[id]
		plain = append(plain, key[:]...)
	}
	for _, to := range []format.DeviceID{rj.local.ID, rj.trust.Roster().Paper.ID} {
		sealed, err := rj.seal(rj.trust.Roster().Get(to).Identity, inheritedKeysContext, plain)
		if err != nil {
			return nil, err
		}
		grants = append(grants, format.Grant{To: to, Sealed: sealed})
	}
	return grants, nil
}

// InheritedKeys returns, in a new ring, this device's content keys and those that previous stores seal to w.
func (rj *Rejoiner) InheritedKeys(w Secrets) crypt.Keyring {
	keys := maps.Clone(rj.keys.Keyring)
	for _, o := range rj.carried.Entries() {
		if o.PreviousStore == nil {
			continue
		}
		for _, g := range o.PreviousStore.Keys {
			if g.To == w.ID {
				plain, _ := w.Open(inheritedKeysContext, g.Sealed)
				for key := range slices.Chunk(plain, len(crypt.Secret{})) {
					keys[crypt.Secret(key).ID()] = crypt.Secret(key)
				}
			}
		}
	}
	return keys
}

// inheritChunks copies attachments from the earlier store. Those of edits that the vault has need not be fetched then.
func (rj *Rejoiner) inheritChunks(old *Rejoiner, named []format.Hash, commit func([]kv.Write) error) error {
	const batchChunks = 32
	var batch []kv.Write
	for _, h := range named {
		if rj.chunks.Has(h) || !old.chunks.Has(h) {
			continue
		}
		data, err := old.chunks.Read(h)
		if errors.Is(err, local.ErrRotted) {
			continue // It is fetched like any that the folder lacked.
		} else if err != nil {
			return err
		}
		rj.chunks.NoteStored(h, len(data))
		rj.tx.Trace().Chunks = append(rj.tx.Trace().Chunks, h)
		if batch = append(batch, kv.Write{Table: kv.Chunks, Key: h[:], Value: data}); len(batch) == batchChunks {
			if err := commit(batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	if batch == nil {
		return nil
	}
	return commit(batch)
}

// sealedCarriedEdits returns what the seals outside the bases have: their edits, and the signers of their snapshots.
func (rj *Rejoiner) sealedCarriedEdits() (edits []carried.Entry, summarizers []format.DeviceID) {
	seals, _ := rj.lineage.Unpack(rj.lineage.SealsOutside(rj.checkpoints.UsableBases()), rj.checkpoints.Applier())
	for _, rev := range legacy.EditsIn(seals) {
		o := carried.Entry{Ref: rev.Ref(), Time: rev.Time, Body: rev.Raw.Body, Chunks: rev.Chunks, Store: &rj.local.ID, Source: carried.FromEdit}
		if rev.Whole() && rj.gate.Authentic(rj.trust.Roster(), rev) == nil {
			o.Signed = &format.Signed{Header: rev.Raw.Header, Sig: rev.Raw.Sig}
		}
		edits = append(edits, o)
	}
	for _, k := range legacy.BasesIn(seals) {
		summarizers = append(summarizers, k.Author)
	}
	return edits, summarizers
}

// ownLeases returns the FormerLeases of a successor in this folder. A change ends a lease, so no statement
// under it shows more than this store has. But a store that was put back or copied has leapt past another's counters.
func (rj *Rejoiner) ownLeases() map[format.DeviceID]uint64 {
	leases := rj.unread.FormerLeases(rj.replica.OpeningKeys())
	if !rj.local.IsRestored() && !rj.rollback.HasPassedOthers() && rj.replica.Secrets().BelongTo(rj.trust.Self().Identity) {
		leases[rj.local.ID] = rj.rollback.DepositedUpTo()
	}
	return leases
}

// Secrets is what a hand-over needs of a device's author keys, or the paper key's. It signs nothing.
type Secrets struct {
	ID       format.DeviceID
	Open     func(context format.Hash, sealed []byte) ([]byte, error)
	Derive   func(label string) crypt.Secret
	BelongTo func(*format.Identity) bool
}
