package model

import (
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/lab/sim/env"
)

// Revision is one that some device really signed.
type Revision struct {
	*format.Revision
	index int
	Key   format.KeyID      // of an edit
	Owed  []format.DeviceID // that key: the members that were paired in its author's view
	Past  Set               // itself and all its ancestors

	sealed, plain []byte // an edit's body
	Omits         Set    // of a checkpoint: the edits under it whose contents its author did not have
	Rests         Set    // of a checkpoint: the false ones that it is, or was made from
	knew          Set    // of a change of membership: the acts that its signer had, and of a roll those that its rolls knew
	spares        Set    // of a removal: what its signer had, and so its cut must allow
	Contradicts   bool   // of a false checkpoint: its snapshot has other values than the history
}

// Model is what really happened, as read from the bytes that reached disks.
type Model struct {
	env     *env.Env
	Devices []*Device
	Keys    map[format.DeviceID]*crypt.Device
	Paper   *crypt.Device

	Revisions []*Revision
	byHeader  map[string]*Revision
	ByHash    map[format.Hash]*Revision
	Removals  []*Revision
	// What each identity has ever had on a disk.
	Ever       map[format.DeviceID]Set
	everWhole  map[format.DeviceID]Set
	EverChunks map[HeldChunk]bool
	// Forked identities have signed two revisions with one number; copied ones were restored or cloned.
	Forked, Copied map[format.DeviceID]bool
	CopiedAt       map[format.DeviceID]int               // how many revisions there were when that first happened
	bornAt         map[format.DeviceID]time.Duration     // the age of its folder's store when an identity began
	claims         map[[2]format.DeviceID][][]format.Ref // by reader and signer: the signer's own tips in each statement
	Genuine        map[uint64]Utterance                  // the packets and slots that devices sent, by hash
	Writes         []*Write
	Values         map[string]*Write
	Homecomings    []Homecoming
	ClocksWrong    bool
	Expired        Set // the edits that some attic has kept for its whole time
	Edits          Set
	checkpoints    Set
	Rolls          Set
	agreedTo       Set                           // what the owner's devices have erased by agreement, as applied
	erasedByAny    Set                           // the same, with what stolen ones have
	keptByRecovery Set                           // the edits that a recovery has kept past a cut, since it showed them
	MadeUp         Set                           // the checkpoints that have merged edits which had been given up
	Branches       int                           // how many revisions have started one
	used           map[format.DeviceID]Set       // the checkpoints that each identity has ever used
	rosters        map[string]*membership.Roster // by their acts
	sets           map[*Revision]Set             // the answers of SetOf
	sightings      map[premises]sighting
	keyring        crypt.Keyring
	Upgrades       *upgrades
	betrayal
	theft
	owner
}

type HeldChunk struct {
	Device format.DeviceID
	Chunk  format.Hash
}

// New returns the model of a run in which nothing has happened.
func New(e *env.Env) *Model {
	return &Model{
		env: e, Keys: map[format.DeviceID]*crypt.Device{},
		byHeader: map[string]*Revision{}, ByHash: map[format.Hash]*Revision{},
		Ever: map[format.DeviceID]Set{}, everWhole: map[format.DeviceID]Set{}, EverChunks: map[HeldChunk]bool{},
		Forked: map[format.DeviceID]bool{}, Copied: map[format.DeviceID]bool{}, CopiedAt: map[format.DeviceID]int{},
		bornAt: map[format.DeviceID]time.Duration{},
		claims: map[[2]format.DeviceID][][]format.Ref{}, Genuine: map[uint64]Utterance{}, Values: map[string]*Write{},
		used: map[format.DeviceID]Set{}, rosters: map[string]*membership.Roster{}, sightings: map[premises]sighting{}, keyring: crypt.Keyring{},
		sets:     map[*Revision]Set{},
		theft:    theft{Thiefs: map[format.DeviceID]bool{}},
		betrayal: betrayal{Traitors: map[format.DeviceID]uint64{}, Invented: map[format.Hash]bool{}, Planting: map[format.Hash]bool{}},
	}
}

// Holdings is the model's view of one disk. It is restored along with the disk.
type Holdings struct {
	Log   map[string]*Revision
	Acts  Set
	floor Set // what its checkpoints stand for
	Holds Set // its log and its floor
	Had   Set // all that it has held
	Whole Set // its log

	// Its stored checkpoints: all, those that it needs the spines of, has erased to, has found no fault in, and starts from.
	Checkpoints, Bases, Erased, Accepted, Used Set
	Holes                                      Set

	Selves    []format.DeviceID // the keys that its folder has had; never changed in place
	Confirmed Set               // the removals that came with its welcome, or that the owner has confirmed on it
	agreed    Set               // the checkpoints that it has erased to by agreement

	Unsealed  *OldHoldings // nil unless it is of version 1
	ReadSeals Set          // those that it has ever had with their packs and snapshots

	moments  []moment // never changed in place, nor is attic
	Attic    []AtticFile
	Age      time.Duration
	agedAt   time.Time
	WholeAge time.Duration // its age when it last began a step with no holes
}

func (mo *Model) Label(r *Revision) string {
	return fmt.Sprintf("%s %s#%d (%.6s)", r.Kind, mo.Name(r.Author), r.Seq, r.Hash)
}

func Removes(r *Revision, id format.DeviceID) bool {
	return slices.ContainsFunc(r.Op.Cuts, func(c format.Cut) bool { return c.Device == id })
}

// RemovedIn reports whether some acts include a removal of a device.
func (mo *Model) RemovedIn(acts Set, id format.DeviceID) bool {
	if !mo.Rolls.Intersect(acts).Empty() && acts.Has(mo.Revisions[0]) { // checkRolls holds the product to those.
		m := mo.RosterOf(acts).Get(id)
		return m != nil && m.Removals != nil
	}
	stands := func(r *Revision) bool {
		return acts.Has(r) && Removes(r, id) && (r.Op.Repeats == nil || !acts.Has(mo.Revisions[0]) || !mo.RosterOf(acts).Void(r.Revision))
	}
	return slices.ContainsFunc(mo.Removals, stands) && id != mo.Paper.Identity.ID() || mo.recoveredAndRemoved(acts, id)
}

// recoveredAndRemoved reports whether a recovery has given a folder the keys of a device which some revisions
// remove. They may name only its earlier keys.
func (mo *Model) recoveredAndRemoved(some Set, id format.DeviceID) bool {
	recovers := func(r *Revision) bool {
		return r.Kind == format.Admit && r.Op.Target != nil && some.Has(r) && r.Op.Device.ID() == id
	}
	if !some.Has(mo.Revisions[0]) || !slices.ContainsFunc(mo.Revisions, recovers) {
		return false
	}
	var acts Set
	for r := range mo.In(some) {
		if r.Kind.IsMembership() {
			acts = acts.With(r)
		}
	}
	return mo.RosterOf(acts).Get(id).Removals != nil
}

func (mo *Model) AllRevisions() (all Set) {
	for _, r := range mo.Revisions {
		all = all.With(r)
	}
	return all
}

// Closure returns a frontier and its ancestors.
func (mo *Model) Closure(frontier []format.Ref) (all Set) {
	for _, t := range frontier {
		if r := mo.ByHash[t.Hash]; r != nil {
			all = all.Union(r.Past)
		}
	}
	return all
}

// Identify returns the revision that an entry holds. Only its author's disk may be the first to hold it.
func (mo *Model) Identify(d *Device, e *StoredEntry) *Revision {
	if r := mo.byHeader[string(e.Signed.Header)]; r != nil {
		if r.Raw.Sig != e.Signed.Sig {
			env.Fail("authentic", "%s stored %s with an altered signature", d.Name, mo.Label(r))
		}
		return r
	}
	r := mo.learn(env.Must(format.ParseRevision(d.Core.Replica.Vault(), e.Signed)))
	if !e.Local && r.index > 0 {
		env.Fail("authentic", "%s stored %s, which its author never had on disk", d.Name, mo.Label(r))
	}
	mo.env.Stats["revisions: "+r.Kind.String()]++
	return r
}

// learn adds a revision that has just been signed.
func (mo *Model) learn(signed *format.Revision) *Revision {
	r := &Revision{Revision: signed, index: len(mo.Revisions)}
	r.Past = mo.Closure(r.Parents).With(r)
	if slices.ContainsFunc(mo.Revisions, func(o *Revision) bool { return o.Seq == r.Seq && o.Author == r.Author && o.Version == r.Version }) {
		if mo.Forked[r.Author] = true; !mo.Copied[r.Author] && r.Author != mo.Paper.Identity.ID() {
			env.Fail("monotonic", "there is a second %s", mo.Label(r))
		}
	}
	if mo.startsBranch(r) {
		mo.Branches++
	}
	if r.Kind == format.Edit {
		mo.Edits = mo.Edits.With(r)
	}
	if r.index > 0 && mo.isRoll(r) {
		mo.Rolls = mo.Rolls.With(r)
	}
	if r.Kind == format.Checkpoint {
		mo.checkpoints = mo.checkpoints.With(r)
	}
	mo.Revisions, mo.byHeader[string(r.Raw.Header)], mo.ByHash[r.Hash] = append(mo.Revisions, r), r, r
	if r.Kind == format.Remove {
		mo.Removals = append(mo.Removals, r)
	}
	return r
}

// startsBranch reports whether another revision already follows what a new one follows of its author's.
func (mo *Model) startsBranch(r *Revision) bool {
	return mo.Forked[r.Author] && slices.ContainsFunc(mo.Revisions, func(o *Revision) bool {
		return o.Author == r.Author && slices.Equal(history.Of(o.Parents, o.Author), history.Of(r.Parents, r.Author))
	})
}

// Store notes an entry of the log or of the acts, and returns its revision if some device must have vouched for that.
func (mo *Model) Store(d *Device, write kv.Write, before *Holdings) (received []*Revision) {
	var e StoredEntry
	r := mo.Identify(d, env.Must(&e, format.Decode(write.Value, &e)))
	if !e.Local && !before.Acts.Has(r) {
		received = []*Revision{r}
	}
	if write.Table == kv.Acts {
		if d.Disk.Acts = d.Disk.Acts.With(r); r.Kind != format.Remove || len(e.Signed.Body) > 0 {
			mo.CheckBody(d, r, e.Signed.Body, before)
		}
		return received
	}
	if mo.env.Trace != nil {
		mo.env.Logf("%s stores %s", d.Name, mo.Label(r))
	}
	d.Disk.Log[string(write.Key)], d.Disk.Had = r, d.Disk.Had.With(r)
	return received
}

func (mo *Model) StoreCheckpoint(d *Device, write kv.Write) {
	if write.Value != nil {
		var k storedCheckpoint
		mo.Identify(d, &StoredEntry{Signed: env.Must(&k, format.Decode(write.Value, &k)).Signed})
	}
}

func (mo *Model) Recount(d *Device) {
	disk := d.Disk
	var log Set
	mo.readCheckpoints(disk)
	floor := mo.Under(disk.Bases)
	if floor.Bits.Cmp(&disk.floor.Bits) != 0 {
		mo.env.Logf("%s has other bases", d.Name)
		mo.env.Stats["checkpoints adopted"]++
	}
	for _, r := range disk.Log {
		log.Bits.SetBit(&log.Bits, r.index, 1)
	}
	disk.floor, disk.Holds, disk.Whole = floor, floor.Union(log), log
	disk.moments = append(slices.Clip(disk.moments), moment{d.Wall(), disk.Age, disk.Holds, disk.Acts, disk.Checkpoints})
	if _, known := mo.Ever[d.ID]; !known {
		for h := range disk.Tables[kv.Chunks] {
			mo.EverChunks[HeldChunk{d.ID, format.Hash([]byte(h))}] = true
		}
	}
	mo.everWhole[d.ID] = mo.everWhole[d.ID].Union(disk.Had)
	mo.Ever[d.ID] = mo.Ever[d.ID].Union(disk.Holds).Union(disk.Acts).Union(disk.Had)
}

// Utterance is who sent something, and when.
type Utterance struct {
	By format.DeviceID
	At time.Duration
}

// Secret is the vault's secret, which every member knows.
func (mo *Model) Secret() crypt.Secret {
	genesis := mo.Revisions[0]
	return crypt.Extract(genesis.Raw.Body, genesis.Hash[:])
}

// Name returns the name under which a device joined.
func (mo *Model) Name(id format.DeviceID) string {
	if k := mo.Keys[id]; k != nil {
		return k.Identity.Name
	}
	return id.String()
}

// NoteCopied notes that an identity is restored or cloned.
func (mo *Model) NoteCopied(id format.DeviceID) {
	if !mo.Copied[id] {
		mo.Copied[id], mo.CopiedAt[id] = true, len(mo.Revisions)
	}
}
