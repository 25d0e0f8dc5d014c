package replica

import (
	"errors"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
)

// previousStore is what decides the fate of the carried edits from one earlier store. It has to be noted at
// once, since that store is set aside before the newcomer knows what the vault holds.
type previousStore struct {
	// Lineage is the store's device, and then each that it was renewed from.
	Lineage []format.DeviceID `cbor:"1,keyasint"`
	// RemovedBy lists the signers of the removals of its device that the store had heard of.
	RemovedBy []format.DeviceID `cbor:"2,keyasint,omitempty"`
	// Recoveries lists the recoveries that removed all others, and are part of its history.
	Recoveries []format.Hash `cbor:"3,keyasint,omitempty"`
	// Summarizers are the signers of the snapshots that it rested on.
	Summarizers []format.DeviceID `cbor:"4,keyasint,omitempty"`
	// Unproved says that its keys are not those of the device that it claims to be.
	Unproved bool `cbor:"5,keyasint,omitempty"`
	// Names are those of the devices that it knew.
	Names map[format.DeviceID]string `cbor:"6,keyasint,omitempty"`
	// Keys seals its content keys to the newcomer and to the paper key, until they are handed over.
	Keys []format.Grant `cbor:"7,keyasint,omitempty"`
	// OldActs are the acts of version 1 that it had. A seal rests on those, and does not name them as parents.
	OldActs []format.Hash `cbor:"8,keyasint,omitempty"`
	// Summarized are the tips that its snapshots stood for. The second release did not note them.
	Summarized []format.Ref `cbor:"9,keyasint,omitempty"`
	// Lacks numbers the edits under those tips that they had given up, and Summaries say what they had seen of version 1.
	Lacks     []format.Run `cbor:"60,keyasint,omitempty"`
	Summaries [][]byte     `cbor:"61,keyasint,omitempty"`
	// Spines prove which revisions lie under those tips. Their chunks are the carried edit's.
	Spines []history.Spine `cbor:"73,keyasint,omitempty"`
	// Unnumbered says that they gave up edits which Lacks does not number, and Unread that they could not be read.
	Unnumbered bool `cbor:"74,keyasint,omitempty"`
	Unread     bool `cbor:"75,keyasint,omitempty"`
	// Reached stands in for Summarized, where that was read from the earlier store after the carried edits were made.
	Reached []format.Ref `cbor:"76,keyasint,omitempty"`
	// Sponsors are the devices through which its own was admitted, the nearest first.
	Sponsors []format.DeviceID `cbor:"20,keyasint,omitempty"`
	// Earlier are all of the folder's identities before its own, those that a recovery replaced too.
	Earlier []format.DeviceID `cbor:"56,keyasint,omitempty"`
}

// CanBequeath says why a successor in this folder could not hand over all that this store holds.
func (r *Replica) CanBequeath() error {
	if state, err := r.Records(); err == nil && state.Newer() {
		return errors.New("this folder holds edits that were written by a later release: upgrade Keystead here first")
	}
	return r.tx.Err()
}

// Inherit sets aside all that old, this folder's earlier store, holds: once this device has the whole
// vault, it hands over what the vault lacks. Both must be unlocked. Attachments go straight to commit,
// since they may not fit in memory. It writes to this device's disk, which is not in place yet.
func (r *Replica) Inherit(old *Replica, commit func([]kv.Write) error) error {
	old.review()
	r.state.FormerKeys, r.state.FormerLeases = old.OwnLinkKeys(), old.ownLeases()
	keys := old.inheritedKeys(old.asSelf())
	spare := crypt.NewSecret(r.cfg.Rand)
	keys[spare.ID()] = spare
	reseal := func(o *carriedEdit, plaintext []byte) {
		o.Body = keys.Seal(r.cfg.Rand, spare.ID(), r.local.ContentContext("body", o.Ref.Author), plaintext)
	}
	var all []carriedEdit
	for _, o := range old.carriedEdits {
		if data, err := old.openCarriedEdit(&o, keys); o.Inherited && err == nil {
			o.Resealed = true
			reseal(&o, data)
		}
		if o.Store == nil {
			o.Store = &old.local.ID
		}
		if o.Waiting = false; o.PreviousStore != nil {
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
	erased, lacks, readable := old.snapshotValues()
	for _, b := range erased {
		o := carriedEdit{
			Ref: format.Ref{Author: b.Author, Seq: b.Seq, Hash: b.Rev}, Time: b.Time, Chunks: records.ChunksOf(b.Body),
			Held: b.Held, Store: &old.local.ID, Source: fromSnapshot,
		}
		if inSeal[b.Rev] || old.local.Graph.Get(b.Rev) != nil {
			o.Source = besideEdit
		}
		if b.Original.Seq != 0 {
			o.Original = &b.Original
		}
		reseal(&o, b.Body)
		all = append(all, o)
	}
	e := old.previousStore()
	e.Summarizers = append(e.Summarizers, oldSummarizers...)
	if e.Unread = !readable; readable {
		old.noteSummarized(e, lacks)
	}
	var err error
	if e.Keys, err = r.sealKeys(keys); err != nil {
		return err
	}
	for i, o := range append(all, carriedEdit{Store: &old.local.ID, PreviousStore: e, Chunks: e.spineChunks(), Source: fromStore}) {
		o.Place = uint64(i) + 1
		r.carriedEdits = append(r.carriedEdits, o)
		r.tx.Put(kv.CarriedEdits, o.key(), format.Encode(&o))
	}
	chunks := r.inheritAttic(old)
	for _, o := range r.carriedEdits {
		chunks = append(chunks, o.Chunks...)
	}
	return errors.Join(r.inheritChunks(old, chunks, commit), old.tx.Err())
}

func (r *Replica) carriedEditOf(n *history.Node) carriedEdit {
	s := r.trust.Signed(n)
	o := carriedEdit{Ref: n.Ref, Time: n.Time, Body: s.Body, Chunks: n.Chunks, Store: &r.local.ID, Original: n.Original, Source: fromEdit}
	if n.Kind != format.Edit {
		o.Source = fromAct
	}
	// Whoever has had the store could have written anything to it.
	if rev, err := format.ParseRevision(r.self.Vault, s); err == nil && rev.Whole() && r.authentic(r.trust.Roster(), rev) == nil {
		o.Signed = &format.Signed{Header: s.Header, Sig: s.Sig}
	}
	return o
}

// snapshotValues returns the values that are in the snapshots, old ones too, and the edits that those have given up.
// Later edits are left out of this, or one that will be held could hide the value that it replaced.
func (r *Replica) snapshotValues() (values []records.Batch, lacks []format.Ref, readable bool) {
	by := r.lineage.JudgeNow()
	by.SnapshotsOnly = true
	merged, err := r.replayAs(r.checkpoints.UsableBases(), r.lineage.SealsOutside(r.checkpoints.UsableBases()), by)
	if err != nil {
		return nil, nil, false // The store never showed what it cannot read.
	}
	r.salvage(merged.state)
	return merged.state.BareWithPast(), merged.state.Lacks(), true
}

func (r *Replica) previousStore() *previousStore {
	self, challenge := r.trust.Self(), format.Sum("own key")
	e := &previousStore{Names: map[format.DeviceID]string{}, Unproved: !self.Author.Signed(challenge, r.author.Sign(challenge))}
	for m := self; !slices.Contains(e.Lineage, m.ID); m = r.trust.Roster().Get(m.Admission.Author) {
		if e.Lineage = append(e.Lineage, m.ID); !r.trust.Renewed(m.Admission) {
			break
		}
	}
	for _, a := range slices.Backward(r.trust.Roster().Chain(self)) {
		e.Sponsors = append(e.Sponsors, a.Author)
	}
	e.Earlier = r.trust.Identities()[1:]
	for _, a := range self.Removals {
		e.RemovedBy = append(e.RemovedBy, a.Author)
	}
	for _, a := range r.trust.Roster().Takeovers() {
		if r.local.Graph.Holds(a.Ref()) {
			e.Recoveries = append(e.Recoveries, a.Hash)
		}
	}
	for _, a := range r.trust.Roster().Acts {
		if a.Version < format.Version {
			e.OldActs = append(e.OldActs, a.Hash)
		}
	}
	for _, k := range r.checkpoints.UsableBases() {
		e.Summarizers = append(e.Summarizers, k.Author)
	}
	for _, m := range r.trust.Roster().Members {
		e.Names[m.ID] = m.Name
	}
	return e
}

var inheritedKeysContext = format.Sum("inherited keys")

// sealKeys seals keys to this device, and to the paper key in case it is recovered before they are handed over.
func (r *Replica) sealKeys(ring crypt.Keyring) (grants []format.Grant, err error) {
	var plain []byte
	for _, id := range keys.SortedIDs(ring) {
		key := ring[id]
		plain = append(plain, key[:]...)
	}
	for _, to := range []format.DeviceID{r.local.ID, r.trust.Roster().Paper.ID} {
		sealed, err := r.cfg.Seal(r.trust.Roster().Get(to).Identity, inheritedKeysContext, plain)
		if err != nil {
			return nil, err
		}
		grants = append(grants, format.Grant{To: to, Sealed: sealed})
	}
	return grants, nil
}

// inheritedKeys returns, in a new ring, this device's content keys and those that previous stores seal to w.
func (r *Replica) inheritedKeys(w writer) crypt.Keyring {
	keys := maps.Clone(r.keys.Keyring)
	for _, o := range r.carriedEdits {
		if o.PreviousStore == nil {
			continue
		}
		for _, g := range o.PreviousStore.Keys {
			if g.To == w.id {
				plain, _ := w.author.Open(inheritedKeysContext, g.Sealed)
				for key := range slices.Chunk(plain, len(crypt.Secret{})) {
					keys[crypt.Secret(key).ID()] = crypt.Secret(key)
				}
			}
		}
	}
	return keys
}

// inheritChunks copies attachments from the earlier store. Those of edits that the vault has need not be fetched then.
func (r *Replica) inheritChunks(old *Replica, named []format.Hash, commit func([]kv.Write) error) error {
	const batchChunks = 32
	var batch []kv.Write
	for _, h := range named {
		if r.chunks.Has(h) || !old.chunks.Has(h) {
			continue
		}
		data, err := old.chunks.Read(h)
		if errors.Is(err, chunks.ErrRotted) {
			continue // It is fetched like any that the folder lacked.
		} else if err != nil {
			return err
		}
		r.chunks.NoteStored(h, len(data))
		r.tx.Trace().Chunks = append(r.tx.Trace().Chunks, h)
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
