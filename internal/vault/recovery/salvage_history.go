package recovery

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
)

// Salvaged is the history that SalvageHistory has left in a store.
type Salvaged struct {
	Head format.Hash
	// Pos is the highest position that is known to have been used.
	Pos uint64
	// Tips end all that the store is known to have had, what is lost included.
	Tips []format.Ref
	// Lost counts the revisions under Tips that are neither in the history nor carried.
	Lost int
	// Uncounted says that a base is stranded, of whose revisions nothing tells which are lost.
	Uncounted bool
	// outside has the revisions that are no longer in the history, whole or not, and graph the others.
	outside []*revision
	graph   *history.Graph
	// Roster is what the acts that are left make of the members.
	Roster *membership.Roster
}

// MayComeBack reports whether peers may have all that is lost of the store's own chain, given the position of the last
// edit that one had acknowledged. If not, nothing that follows the loss can ever be in a history.
func (r Salvaged) MayComeBack(self format.DeviceID, acked uint64) bool {
	seq, pos := r.graph.Top(self), uint64(0)
	if chain := r.graph.Chain(self); len(chain) > 0 {
		pos = chain[len(chain)-1].Pos
	}
	for _, own := range r.outside {
		if own.Author != self {
			continue
		}
		if own.Seq > seq+1 && acked <= pos || !own.Whole() && acked < own.pos {
			return false
		}
		seq, pos = own.Seq, own.pos
	}
	return true
}

// revision is an entry of the Log, Acts or Checkpoints table.
type revision struct {
	*format.Revision
	pos   uint64
	entry local.Entry
	state checkpoint.State
}

type mender struct {
	disk   SalvageDisk
	vault  format.Hash
	writes []kv.Write
	pos    uint64

	acts, log, checkpoints []*revision
	roster                 *membership.Roster
	identities             map[format.DeviceID]*format.Identity
	// bodies has those that no revision has claimed yet.
	bodies map[uint64][]byte
}

// SalvageHistory checks every stored revision, and changes the store so that those which pass lead to a head.
// With strandBases it does without each base that has lost part of its spine.
func SalvageHistory(d SalvageDisk, vault format.Hash, strandBases bool) (Salvaged, error) {
	m := &mender{disk: d, vault: vault, identities: map[format.DeviceID]*format.Identity{}, bodies: map[uint64][]byte{}}
	if err := m.read(); err != nil {
		return Salvaged{}, err
	}
	if err := m.useSpareChunks(); err != nil {
		return Salvaged{}, err
	}
	var bases []*revision
	if strandBases {
		bases = m.takeBrokenBases()
	}
	graph, outside := m.link()
	if m.bridge(graph) {
		graph, outside = m.link()
	}
	m.dropLooseCheckpoints(graph)
	stranded, err := m.carry(bases, outside)
	if err != nil {
		return Salvaged{}, err
	}
	tips := tipsOf(graph, slices.Concat(bases, outside))
	left := Salvaged{Head: graph.Head(), Pos: m.pos, Tips: tips, Uncounted: bases != nil, Roster: m.roster, outside: outside, graph: graph}
	if !left.Uncounted {
		left.Lost = max(graph.Lag(tips)-stranded, 0)
	}
	return left, d.Commit(m.writes)
}

func (m *mender) put(t kv.Table, pos uint64, value []byte) {
	m.writes = append(m.writes, kv.Write{Table: t, Key: kv.PosKey(pos), Value: value})
}

func (m *mender) scan(t kv.Table, visit func(pos uint64, value []byte)) error {
	return m.disk.Scan(t, func(key, value []byte) error {
		pos := binary.BigEndian.Uint64(key)
		m.pos = max(m.pos, pos)
		visit(pos, value)
		return nil
	})
}

// revisions reads a table, and erases what does not parse.
func (m *mender) revisions(t kv.Table, into *[]*revision) error {
	return m.scan(t, func(pos uint64, value []byte) {
		r := &revision{pos: pos}
		if r.entry, _ = decoded[local.Entry](value); t == kv.Checkpoints {
			k, _ := decoded[checkpoint.Stored](value)
			r.entry, r.state = local.Entry{Signed: k.Signed, Stored: k.Stored}, k.State
		}
		var err error
		if r.Revision, err = format.ParseOwn(m.vault, r.entry.Signed); err != nil {
			m.put(t, pos, nil)
		} else {
			*into = append(*into, r)
		}
	})
}

// keep erases the revisions that fail a test, or whose signatures are false.
func (m *mender) keep(t kv.Table, all []*revision, pass func(*revision) bool) []*revision {
	return slices.DeleteFunc(all, func(r *revision) bool {
		author := m.identities[r.Author]
		bad := author != nil && !r.SignedBy(author) || !pass(r)
		if bad {
			m.put(t, r.pos, nil)
		}
		return bad
	})
}

func (m *mender) readTables() error {
	err := errors.Join(
		m.revisions(kv.Acts, &m.acts), m.revisions(kv.Log, &m.log), m.revisions(kv.Checkpoints, &m.checkpoints),
		m.scan(kv.Bodies, func(pos uint64, body []byte) { m.bodies[pos] = body }),
	)
	m.shareActs()
	return err
}

func (m *mender) read() error {
	if err := m.readTables(); err != nil {
		return err
	}
	for _, a := range m.acts {
		for _, d := range []*format.Identity{cmp.Or(a.Op, new(format.Op)).Device, cmp.Or(a.Op, new(format.Op)).Paper} {
			if d != nil {
				m.identities[d.ID()] = d
			}
		}
	}
	// A removal may be stored without its body.
	m.acts = m.keep(kv.Acts, m.acts, func(a *revision) bool { return a.Whole() || a.Kind == format.Remove || a.IsBlanked() })
	if !slices.ContainsFunc(m.acts, func(a *revision) bool { return a.Hash == m.vault }) {
		return fmt.Errorf("%w: its first revision is lost", kv.ErrDamaged)
	}
	acts := map[format.Hash]*format.Revision{}
	for _, a := range m.acts {
		acts[a.Hash] = a.Revision
	}
	m.roster = membership.Build(slices.Collect(maps.Values(acts)))
	m.checkpoints = m.keep(kv.Checkpoints, m.checkpoints, func(k *revision) bool { return m.roster.Get(k.Author) != nil })
	m.log = m.keep(kv.Log, m.log, func(*revision) bool { return true })
	for _, r := range m.log {
		if a := acts[r.Hash]; a != nil {
			r.Revision = a
		} else {
			r.Raw.Body = m.bodies[r.pos]
			delete(m.bodies, r.pos)
		}
	}
	return nil
}

// shareActs makes up for an act that only one of the Log and Acts tables still has. The log has no bodies, but most acts have none.
// One that is added to the log has no size yet, and is written there only if it links.
func (m *mender) shareActs() {
	inLog, inActs := map[format.Hash]bool{}, map[format.Hash]bool{}
	for _, r := range m.log {
		inLog[r.Hash] = true
	}
	for _, a := range m.acts {
		if inActs[a.Hash] = true; !inLog[a.Hash] && a.Version == format.Version {
			m.log = append(m.log, &revision{Revision: a.Revision, pos: a.pos, entry: local.Entry{Stored: a.entry.Stored}})
		}
	}
	slices.SortStableFunc(m.log, func(a, b *revision) int { return cmp.Compare(a.pos, b.pos) })
	for _, r := range m.log {
		if r.Kind.IsAct() && !inActs[r.Hash] {
			m.acts = append(m.acts, r)
			m.put(kv.Acts, r.pos, format.Encode(&local.Entry{Signed: r.Raw, Stored: r.entry.Stored}))
		}
	}
}

func (m *mender) chunk(h format.Hash) []byte {
	data, _ := m.disk.Get(kv.Chunks, h[:]) // It counts as lost.
	return local.ChunkInEntry(h[:], data)
}

// link builds the history, and returns the revisions of the log that cannot be part of it.
func (m *mender) link() (graph *history.Graph, outside []*revision) {
	var spines []history.Spine
	for _, k := range m.checkpoints {
		if k.state.Base {
			spines = append(spines, k.state.Spine)
		}
	}
	graph = history.New(m.chunk, spines...)
	for _, r := range m.log {
		fromActs := r.entry.Size == 0
		if fromActs && graph.Holds(r.Ref()) {
			continue
		}
		whole := (r.Whole() || r.Kind == format.Remove) && m.roster.Get(r.Author) != nil && graph.Get(r.Hash) == nil
		linked := whole && (graph.Holds(r.Ref()) || graph.HoldsAll(r.Parents)) && graph.Add(local.NewNode(r.Revision, r.pos, &r.entry)) == nil
		if linked && fromActs {
			m.put(kv.Log, r.pos, format.Encode(&local.Entry{Signed: format.Signed{Header: r.Raw.Header, Sig: r.Raw.Sig}, Size: r.Raw.Size(), Stored: r.entry.Stored}))
		} else if !linked && !fromActs {
			outside = append(outside, r)
		} else if linked && !r.Kind.IsAct() && len(r.Raw.Body) == 0 {
			m.put(kv.Bodies, r.pos, []byte{})
		}
	}
	return graph, outside
}

// carry moves out of the log the revisions that are outside the history, and the bodies whose headers are lost.
// It counts the revisions that it has kept.
func (m *mender) carry(bases, outside []*revision) (stranded int, err error) {
	var earlier []carried.Entry
	if err := local.ScanInto(m.disk, kv.CarriedEdits, &earlier); err != nil {
		return 0, err
	}
	var place uint64
	for _, o := range earlier {
		place = max(place, o.Place)
	}
	add := func(o carried.Entry) {
		place++
		o.Place = place
		m.put(kv.CarriedEdits, place, format.Encode(&o))
	}
	for _, k := range bases {
		add(strandedBase(k))
	}
	if headless, err := m.headlessBase(); err != nil {
		return 0, err
	} else if headless != nil && bases == nil && !slices.ContainsFunc(earlier, func(o carried.Entry) bool { return o.Source == carried.FromBase }) {
		add(*headless)
	}
	for _, r := range outside {
		m.put(kv.Log, r.pos, nil)
		if m.put(kv.Bodies, r.pos, nil); !r.Whole() {
			continue
		}
		add(carried.StrandedEntry(r.Revision))
		stranded++
	}
	for _, pos := range slices.Sorted(maps.Keys(m.bodies)) {
		if m.put(kv.Bodies, pos, nil); len(m.bodies[pos]) > 0 {
			add(carried.Entry{Ref: format.Ref{Hash: sha256.Sum256(m.bodies[pos])}, Body: m.bodies[pos], Source: carried.FromBody, Held: true})
		}
	}
	return stranded, nil
}

// tipsOf returns the frontier that a history would have with some more revisions, and all that they follow.
func tipsOf(graph *history.Graph, outside []*revision) []format.Ref {
	tips := graph.Frontier()
	for _, r := range outside {
		for _, ref := range append(slices.Clone(r.Parents), r.Ref()) {
			if ref.Seq > history.TopOf(tips, ref.Author) {
				tips = append(slices.DeleteFunc(tips, func(t format.Ref) bool { return t.Author == ref.Author }), ref)
			}
		}
	}
	slices.SortFunc(tips, format.Ref.Compare)
	return tips
}
