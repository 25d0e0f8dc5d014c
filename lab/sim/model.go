package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/members/membership"
)

// revision is one that some device really signed.
type revision struct {
	*format.Revision
	index int
	key   format.KeyID      // of an edit
	owed  []format.DeviceID // that key: the members that were paired in its author's view
	past  set               // itself and all its ancestors

	sealed, plain []byte // an edit's body
	omits         set    // of a checkpoint: the edits under it whose contents its author did not have
	rests         set    // of a checkpoint: the false ones that it is, or was made from
	knew          set    // of a change of membership: the acts that its signer had, and of a roll those that its rolls knew
	spares        set    // of a removal: what its signer had, and so its cut must allow
	contradicts   bool   // of a false checkpoint: its snapshot has other values than the history
}

// model is what really happened, as read from the bytes that reached disks.
type model struct {
	revisions []*revision
	byHeader  map[string]*revision
	byHash    map[format.Hash]*revision
	removals  []*revision
	// What each identity has ever had on a disk.
	ever       map[format.DeviceID]set
	everWhole  map[format.DeviceID]set
	everChunks map[heldChunk]bool
	// forked identities have signed two revisions with one number; copied ones were restored or cloned.
	forked, copied map[format.DeviceID]bool
	claims         map[[2]format.DeviceID][][]format.Ref // by reader and signer: the signer's own tips in each statement
	genuine        map[uint64]utterance                  // the packets and slots that devices sent, by hash
	writes         []*write
	values         map[string]*write
	homecomings    []homecoming
	clocksWrong    bool
	expired        set // the edits that some attic has kept for its whole time
	edits          set
	checkpoints    set
	rolls          set
	agreedTo       set                           // what the owner's devices have erased by agreement, as applied
	madeUp         set                           // the checkpoints that have merged edits which had been given up
	branches       int                           // how many revisions have started one
	used           map[format.DeviceID]set       // the checkpoints that each identity has ever used
	rosters        map[string]*membership.Roster // by their acts
	sets           map[*revision]set             // the answers of setOf
	sightings      map[premises]sighting
	keyring        crypt.Keyring
	upgrades       *upgrades
	betrayal
	theft
	owner
}

type heldChunk struct {
	device format.DeviceID
	chunk  format.Hash
}

func newModel() model {
	return model{
		byHeader: map[string]*revision{}, byHash: map[format.Hash]*revision{},
		ever: map[format.DeviceID]set{}, everWhole: map[format.DeviceID]set{}, everChunks: map[heldChunk]bool{},
		forked: map[format.DeviceID]bool{}, copied: map[format.DeviceID]bool{},
		claims: map[[2]format.DeviceID][][]format.Ref{}, genuine: map[uint64]utterance{}, values: map[string]*write{},
		used: map[format.DeviceID]set{}, rosters: map[string]*membership.Roster{}, sightings: map[premises]sighting{}, keyring: crypt.Keyring{},
		sets:     map[*revision]set{},
		theft:    theft{thiefs: map[format.DeviceID]bool{}},
		betrayal: betrayal{traitors: map[format.DeviceID]uint64{}, invented: map[format.Hash]bool{}, planting: map[format.Hash]bool{}},
	}
}

// holdings is the model's view of one disk. It is restored along with the disk.
type holdings struct {
	log   map[string]*revision
	acts  set
	floor set // what its checkpoints stand for
	holds set // its log and its floor
	had   set // all that it has held
	whole set // its log

	// Its stored checkpoints: all, those that it needs the spines of, has erased to, has found no fault in, and starts from.
	checkpoints, bases, erased, accepted, used set
	holes                                      set

	selves    []format.DeviceID // the keys that its folder has had; never changed in place
	confirmed set               // the removals that came with its welcome, or that the owner has confirmed on it
	agreed    set               // the checkpoints that it has erased to by agreement

	unsealed  *oldHoldings // nil unless it is of version 1
	readSeals set          // those that it has ever had with their packs and snapshots

	moments  []moment // never changed in place, nor is attic
	attic    []atticFile
	age      time.Duration
	agedAt   time.Time
	wholeAge time.Duration // its age when it last began a step with no holes
}

func (w *world) label(r *revision) string {
	return fmt.Sprintf("%s %s#%d (%.6s)", r.Kind, w.name(r.Author), r.Seq, r.Hash)
}

func removes(r *revision, id format.DeviceID) bool {
	return slices.ContainsFunc(r.Op.Cuts, func(c format.Cut) bool { return c.Device == id })
}

// removedIn reports whether some acts include a removal of a device.
func (w *world) removedIn(acts set, id format.DeviceID) bool {
	if !w.rolls.intersect(acts).empty() && acts.has(w.revisions[0]) { // checkRolls holds the product to those.
		m := w.rosterOf(acts).Get(id)
		return m != nil && m.Removals != nil
	}
	stands := func(r *revision) bool {
		return acts.has(r) && removes(r, id) && (r.Op.Repeats == nil || !acts.has(w.revisions[0]) || !w.rosterOf(acts).Void(r.Revision))
	}
	return slices.ContainsFunc(w.removals, stands) && id != w.paper.Identity.ID() || w.recoveredAndRemoved(acts, id)
}

// recoveredAndRemoved reports whether a recovery has given a folder the keys of a device which some revisions
// remove. They may name only its earlier keys.
func (w *world) recoveredAndRemoved(some set, id format.DeviceID) bool {
	recovers := func(r *revision) bool {
		return r.Kind == format.Admit && r.Op.Target != nil && some.has(r) && r.Op.Device.ID() == id
	}
	if !some.has(w.revisions[0]) || !slices.ContainsFunc(w.revisions, recovers) {
		return false
	}
	var acts set
	for r := range w.in(some) {
		if r.Kind.IsMembership() {
			acts = acts.with(r)
		}
	}
	return w.rosterOf(acts).Get(id).Removals != nil
}

func (w *world) allRevisions() (all set) {
	for _, r := range w.revisions {
		all = all.with(r)
	}
	return all
}

// closure returns a frontier and its ancestors.
func (w *world) closure(frontier []format.Ref) (all set) {
	for _, t := range frontier {
		if r := w.byHash[t.Hash]; r != nil {
			all = all.union(r.past)
		}
	}
	return all
}

// identify returns the revision that an entry holds. Only its author's disk may be the first to hold it.
func (w *world) identify(d *device, e *storedEntry) *revision {
	if r := w.byHeader[string(e.Signed.Header)]; r != nil {
		if r.Raw.Sig != e.Signed.Sig {
			fail("authentic", "%s stored %s with an altered signature", d.name, w.label(r))
		}
		return r
	}
	r := w.learn(must(format.ParseRevision(d.core.Replica.Vault(), e.Signed)))
	if !e.Local && r.index > 0 {
		fail("authentic", "%s stored %s, which its author never had on disk", d.name, w.label(r))
	}
	w.stats["revisions: "+r.Kind.String()]++
	return r
}

// learn adds a revision that has just been signed.
func (w *world) learn(signed *format.Revision) *revision {
	r := &revision{Revision: signed, index: len(w.revisions)}
	r.past = w.closure(r.Parents).with(r)
	if slices.ContainsFunc(w.revisions, func(o *revision) bool { return o.Seq == r.Seq && o.Author == r.Author && o.Version == r.Version }) {
		if w.forked[r.Author] = true; !w.copied[r.Author] && r.Author != w.paper.Identity.ID() {
			fail("monotonic", "there is a second %s", w.label(r))
		}
	}
	if w.startsBranch(r) {
		w.branches++
	}
	if r.Kind == format.Edit {
		w.edits = w.edits.with(r)
	}
	if r.index > 0 && w.isRoll(r) {
		w.rolls = w.rolls.with(r)
	}
	if r.Kind == format.Checkpoint {
		w.checkpoints = w.checkpoints.with(r)
	}
	w.revisions, w.byHeader[string(r.Raw.Header)], w.byHash[r.Hash] = append(w.revisions, r), r, r
	if r.Kind == format.Remove {
		w.removals = append(w.removals, r)
	}
	return r
}

// startsBranch reports whether another revision already follows what a new one follows of its author's.
func (w *world) startsBranch(r *revision) bool {
	return w.forked[r.Author] && slices.ContainsFunc(w.revisions, func(o *revision) bool {
		return o.Author == r.Author && slices.Equal(history.Of(o.Parents, o.Author), history.Of(r.Parents, r.Author))
	})
}

// commit makes a transaction durable, and checks what it stores and drops.
func (w *world) commit(d *device, out *core.Output) {
	d.disk.growOlder(d.wall())
	d.disk.dropUnsealed(out)
	w.checkAttic(d, out)
	disk, before, moved, known := d.disk, d.disk.holdings, out.Scrub, len(w.revisions)
	w.stats["device commits"] += min(len(out.Writes), 1)
	var received []*revision
	for _, write := range out.Writes {
		disk.Apply(write)
		w.digest.Write(slices.Concat([]byte{byte(write.Table)}, write.Key))
		w.digest.Write(write.Value)
		key := string(write.Key)
		switch {
		case write.Value == nil && write.Table == kv.Log:
			delete(disk.log, key)
			moved = true
		case write.Table == kv.Checkpoints:
			w.storeCheckpoint(d, write)
			moved = true
		case write.Value == nil:
		case write.Table == kv.Log || write.Table == kv.Acts:
			received = append(received, w.store(d, write, &before)...)
			moved = true
		case write.Table == kv.Bodies:
			w.checkBody(d, disk.log[key], write.Value, &before)
		case write.Table == kv.Chunks:
			w.everChunks[heldChunk{d.id, sha256.Sum256(write.Value)}] = true
			d.uninspected = true
		}
	}
	for _, r := range received { // A roll that vouches for one may come later in the transaction.
		w.checkVouched(d, r, &before)
	}
	if moved {
		w.recount(d)
		w.checkMonotonic(d, before.holds)
	}
	for _, r := range w.revisions[known:] {
		if r.Kind == format.Checkpoint {
			w.noteCheckpoint(d, &before, r)
		}
	}
	w.noteTheft(d, w.revisions[known:])
	w.noteVouching(d, &before, w.revisions[known:])
	w.noteRolls(d, &before, w.revisions[known:])
	w.noteCuts(d, &before, w.revisions[known:])
	w.noteSeals(d, &before, w.revisions[known:])
	if w.noteUse(d, &before); moved && w.honest(d) {
		w.checkBelief(d, &before)
		w.checkErasure(d, &before)
		w.checkKeeps(d, &before, w.revisions[known:])
		w.checkSettles(d, &before, w.revisions[known:])
		w.checkForkProved(d, &before)
	}
	d.uninspected, d.joining = d.uninspected || moved || d.joining != d.core.Replica.Joining(), d.core.Replica.Joining()
	w.checkSizes(d, out.Trace.StatementBytes, out.Trace.StateBytes)
	w.checkGranted(d, w.revisions[known:])
	for _, saved := range d.saving {
		w.record(saved)
	}
	d.saving = nil
}

// store notes an entry of the log or of the acts, and returns its revision if some device must have vouched for that.
func (w *world) store(d *device, write kv.Write, before *holdings) (received []*revision) {
	var e storedEntry
	r := w.identify(d, must(&e, format.Decode(write.Value, &e)))
	if !e.Local && !before.acts.has(r) {
		received = []*revision{r}
	}
	if write.Table == kv.Acts {
		if d.disk.acts = d.disk.acts.with(r); r.Kind != format.Remove || len(e.Signed.Body) > 0 {
			w.checkBody(d, r, e.Signed.Body, before)
		}
		return received
	}
	if w.trace != nil {
		w.logf("%s stores %s", d.name, w.label(r))
	}
	d.disk.log[string(write.Key)], d.disk.had = r, d.disk.had.with(r)
	return received
}

func (w *world) storeCheckpoint(d *device, write kv.Write) {
	if write.Value != nil {
		var k storedCheckpoint
		w.identify(d, &storedEntry{Signed: must(&k, format.Decode(write.Value, &k)).Signed})
	}
}

func (w *world) recount(d *device) {
	disk := d.disk
	var log set
	w.readCheckpoints(disk)
	floor := w.under(disk.bases)
	if floor.bits.Cmp(&disk.floor.bits) != 0 {
		w.logf("%s has other bases", d.name)
		w.stats["checkpoints adopted"]++
	}
	for _, r := range disk.log {
		log.bits.SetBit(&log.bits, r.index, 1)
	}
	disk.floor, disk.holds, disk.whole = floor, floor.union(log), log
	disk.moments = append(slices.Clip(disk.moments), moment{d.wall(), disk.age, disk.holds, disk.acts, disk.checkpoints})
	if _, known := w.ever[d.id]; !known {
		for h := range disk.Tables[kv.Chunks] {
			w.everChunks[heldChunk{d.id, format.Hash([]byte(h))}] = true
		}
	}
	w.everWhole[d.id] = w.everWhole[d.id].union(disk.had)
	w.ever[d.id] = w.ever[d.id].union(disk.holds).union(disk.acts).union(disk.had)
}
