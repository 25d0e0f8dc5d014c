package checkpoint

import (
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Set is a device's checkpoints. It puts each change into the store's transaction.
type Set struct {
	local    *local.Store
	findings *findings.List
	trust    *trust.Acts
	seals    *trust.Seals
	peers    *peers.List
	span     uint64

	all, usable, active []*Checkpoint
	holes               Holes
	provisional         []format.Ref
	readMore            map[[2]format.Hash]bool // the answers of ReadSealsMissedBy
}

// newSet returns an empty set. span is as for history.Span.
func newSet(store *local.Store, found *findings.List, acts *trust.Acts, sealed *trust.Seals, others *peers.List, span uint64) *Set {
	return &Set{local: store, findings: found, trust: acts, seals: sealed, peers: others, span: span}
}

// All returns the stored checkpoints, in order of arrival. The caller must change none of these lists.
func (cs *Set) All() []*Checkpoint { return cs.all }

// Usable returns those that records may start from.
func (cs *Set) Usable() []*Checkpoint { return cs.usable }

// Active returns the usable ones that no other supersedes. The records start from them.
func (cs *Set) Active() []*Checkpoint { return cs.active }

// Holes returns the revisions that are not stored, and that no usable checkpoint includes.
func (cs *Set) Holes() Holes { return cs.holes }

// Provisional returns the tips up to which removed devices' edits are shown, although no cut or keep covers them yet.
func (cs *Set) Provisional() []format.Ref { return cs.provisional }

// Add stores a checkpoint at a position in the log.
func (cs *Set) Add(rev *format.Revision, pos uint64, age int64) *Checkpoint {
	k := &Checkpoint{Act: &trust.Act{Revision: rev, Pos: pos, Stored: cs.local.Wall}}
	k.Age, k.Unused = age, true
	cs.all = append(cs.all, k)
	cs.Save(k)
	cs.local.Tx.Mark(txn.Checkpoints | txn.Upkeep)
	return k
}

// Choose asks of each checkpoint in turn whether it is usable. Meanwhile Usable has those before it.
func (cs *Set) Choose(usable func(*Checkpoint) bool) {
	cs.usable = nil
	for _, k := range cs.all {
		if usable(k) {
			cs.usable = append(cs.usable, k)
		}
	}
	for _, k := range cs.usable {
		if k.Unused {
			k.Unused = false
			cs.Save(k)
		}
	}
	cs.active = cs.Latest(cs.usable)
	cs.findHoles()
}

// AuditCheckpoints proves the spines again, since what a backup says of them is its writer's word.
func (cs *Set) AuditCheckpoints(roster *membership.Roster) error {
	cs.trust.AssumeRoster(roster)
	var proved []history.Spine
	for _, k := range cs.all {
		proved = append(proved, k.Spine)
		k.Spine, k.Age, k.Agreed, k.Shed = nil, 0, false, k.Shed && !k.Base
	}
	for i, k := range cs.all {
		if proved[i] == nil && !k.Base || k.Shed {
			continue // The history will prove it.
		}
		spine, links, err := history.ReadSpine(k.Parents, cs.span, k.SpineChunks(), cs.local.ReadChunk)
		unknown := func(t format.Ref) bool { return roster.Get(t.Author) == nil }
		if err != nil || !slices.Equal(spine, proved[i]) || slices.ContainsFunc(k.Parents, unknown) || !cs.ParentsSigned(k, links) {
			return history.ErrFalseSpine
		}
		k.Spine = spine
		cs.Save(k)
	}
	return nil
}

func (cs *Set) Get(h format.Hash) *Checkpoint {
	for _, k := range cs.all {
		if k.Hash == h {
			return k
		}
	}
	return nil
}

func (cs *Set) That(pass func(*Checkpoint) bool) (some []*Checkpoint) {
	for _, k := range cs.all {
		if pass(k) {
			some = append(some, k)
		}
	}
	return some
}

// Bases returns the checkpoints that stand in for history which is not stored.
func (cs *Set) Bases() []*Checkpoint {
	return cs.That(func(k *Checkpoint) bool { return k.Base })
}

// HasRoomForBase bounds the bases of paired authors. A removed thief's must not keep out the vault's own.
func (cs *Set) HasRoomForBase() bool {
	return len(cs.That(func(k *Checkpoint) bool { return k.Base && cs.trust.Roster().Get(k.Author).Paired() })) < format.MaxBases
}

// BasesByNeed returns the bases, with those last that most peers lack, since a statement may not have room for all.
func (cs *Set) BasesByNeed() []*Checkpoint {
	bases := cs.Bases()
	if len(bases) <= format.MaxBases {
		return bases
	}
	lacking := map[*Checkpoint]int{}
	for _, p := range cs.peers.All() {
		held := cs.local.Graph.Under(p.Frontier)
		for _, k := range bases {
			if !held.Has(k.Ref()) {
				lacking[k]++
			}
		}
	}
	slices.SortStableFunc(bases, func(a, b *Checkpoint) int { return lacking[a] - lacking[b] })
	return bases
}

// BasesOf returns those of a peer's bases that this device has.
func (cs *Set) BasesOf(p *peers.Peer) []*Checkpoint {
	return cs.That(func(k *Checkpoint) bool { return slices.Contains(p.Stated.Bases, k.Hash.Short()) })
}

// AnyUnerased reports whether a checkpoint is stored that the device has not erased to.
func (cs *Set) AnyUnerased() bool {
	return slices.ContainsFunc(cs.all, func(k *Checkpoint) bool { return !k.Erased })
}

// SetOf returns the revisions that some proved checkpoints stand for.
func (cs *Set) SetOf(checkpoints ...*Checkpoint) history.Set {
	return cs.local.Graph.Under(ParentsOf(checkpoints))
}

func ParentsOf(checkpoints []*Checkpoint) (parents []format.Ref) {
	for _, k := range checkpoints {
		parents = append(parents, k.Parents...)
	}
	return parents
}

// Supersedes reports whether a proved checkpoint stands for another, and for all that the other does.
func (cs *Set) Supersedes(k, earlier *Checkpoint) bool {
	if earlier.Seq > history.TopOf(k.Parents, earlier.Author) || cs.makesUpFor(earlier, k) {
		return false
	}
	set := cs.SetOf(k)
	return set.Has(earlier.Ref()) && !slices.ContainsFunc(earlier.Parents, func(t format.Ref) bool { return !set.Has(t) })
}

func (cs *Set) SupersededBy(some []*Checkpoint, k *Checkpoint) bool {
	return slices.ContainsFunc(some, func(later *Checkpoint) bool { return cs.Supersedes(later, k) })
}

// Latest returns those of some checkpoints that none of the others supersedes.
func (cs *Set) Latest(some []*Checkpoint) []*Checkpoint {
	var latest []*Checkpoint
	// Most are superseded by the newest, so going backwards keeps this linear.
	for _, k := range slices.Backward(some) {
		if !cs.SupersededBy(latest, k) {
			latest = slices.DeleteFunc(latest, func(other *Checkpoint) bool { return cs.Supersedes(k, other) })
			latest = slices.Insert(latest, 0, k)
		}
	}
	return latest
}

func (cs *Set) Save(k *Checkpoint) {
	cs.local.Tx.Put(kv.Checkpoints, kv.PosKey(k.Pos), format.Encode(&Stored{k.Raw, k.Stored, k.State}))
}

func (cs *Set) Drop(k *Checkpoint) {
	cs.all = slices.DeleteFunc(cs.all, func(other *Checkpoint) bool { return other == k })
	cs.local.Tx.Put(kv.Checkpoints, kv.PosKey(k.Pos), nil)
}

func (cs *Set) Load() error {
	return cs.local.Tx.Stored().Scan(kv.Checkpoints, func(key, value []byte) error {
		var stored Stored
		if len(key) != 8 || format.DecodeStored(value, &stored) != nil {
			return kv.ErrDamaged
		}
		rev, err := format.ParseRevision(cs.local.Vault, stored.Signed)
		if err != nil || rev.Kind != format.Checkpoint || rev.Version < format.Version {
			return kv.ErrDamaged
		}
		a := &trust.Act{Revision: rev, Pos: binary.BigEndian.Uint64(key), Stored: stored.Stored}
		cs.all = append(cs.all, &Checkpoint{Act: a, State: stored.State})
		return nil
	})
}

// EmptyGraph returns a graph of the bases' spines.
func (cs *Set) EmptyGraph() *history.Graph {
	var spines []history.Spine
	for _, k := range cs.Bases() {
		spines = append(spines, k.Spine)
	}
	return history.New(cs.local.ReadBlock, spines...)
}

// UsableBases returns the checkpoints that have the values of edits which are not stored.
func (cs *Set) UsableBases() []*Checkpoint {
	if cs.UnusableBases() != nil {
		return cs.active
	}
	return cs.Latest(cs.Bases())
}

// ParentsSigned reports whether a checkpoint carries its parents' own signatures. links must hold the parents.
func (cs *Set) ParentsSigned(k *Checkpoint, links *history.Graph) bool {
	for i, t := range k.Parents {
		if known, ok := cs.SignatureOf(t); ok && known == k.Op.Signatures[i] {
			continue
		}
		link, _ := links.Link(t)
		if !cs.trust.Roster().Get(t.Author).KeyFor(link.Imprint.Kind()).Signed(t.Hash, k.Op.Signatures[i]) {
			return false
		}
	}
	return true
}

// SignatureOf finds the checked signature of a revision. There is one for every tip.
func (cs *Set) SignatureOf(ref format.Ref) (format.Signature, bool) {
	if n := cs.local.Graph.Get(ref.Hash); n != nil {
		return cs.local.Header(n).Sig, true
	}
	for _, k := range cs.all {
		if i, ok := slices.BinarySearchFunc(k.Parents, ref, format.Ref.Compare); ok && k.Spine != nil {
			return k.Op.Signatures[i], true
		}
	}
	return format.Signature{}, false
}

func (cs *Set) Unshed() []*Checkpoint {
	return cs.That(func(k *Checkpoint) bool { return !k.Shed })
}
