package recovery

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

// useSpareChunks puts back the lost chunks of checkpoints that were stored twice.
func (m *mender) useSpareChunks() error {
	var found []kv.Write
	for _, k := range m.checkpoints {
		for _, h := range m.lostChunks(k) {
			if data := local.ChunkFromSpare(m.disk, h); data != nil {
				found = append(found, kv.Write{Table: kv.Chunks, Key: h[:], Value: data})
			}
		}
	}
	return m.disk.Commit(found)
}

// takeBrokenBases erases the bases that are not whole, and returns them.
func (m *mender) takeBrokenBases() (broken []*revision) {
	m.checkpoints = m.keep(kv.Checkpoints, m.checkpoints, func(k *revision) bool {
		if !k.state.Base || m.lostChunks(k) == nil {
			return true
		}
		broken = append(broken, k)
		return false
	})
	return broken
}

// strandedBase keeps a base's snapshot and attachments.
func strandedBase(k *revision) carried.Entry {
	return carried.Entry{
		Ref: k.Ref(), Time: k.Time, Chunks: k.Chunks, Signed: &k.entry.Signed, Source: carried.FromBase, Stranded: true,
		Held: k.state.Verdict == checkpoint.Refuted, Agreed: k.state.Agreed,
	}
}

// headlessBase returns, for a store that has erased history and lost the header of its base, the chunks that nothing names.
// The snapshot is among them. Nothing says who wrote that, so its values are held.
func (m *mender) headlessBase() (base *carried.Entry, err error) {
	isErased := func(r *revision) bool { return r.Hash == m.vault && r.entry.Size == 0 }
	if !slices.ContainsFunc(m.log, isErased) || slices.ContainsFunc(m.checkpoints, func(k *revision) bool { return k.state.Base }) {
		return nil, nil
	}
	named := map[format.Hash]bool{}
	for _, r := range m.log {
		for _, h := range r.Chunks {
			named[h] = named[h] || r.Kind != format.Checkpoint
		}
	}
	var loose []format.Hash
	err = m.disk.Sizes(kv.Chunks, func(key []byte, _ int) {
		if len(key) == len(format.Hash{}) && !named[format.Hash(key)] {
			loose = append(loose, format.Hash(key))
		}
	})
	if loose == nil {
		return nil, err
	}
	return &carried.Entry{Chunks: loose, Source: carried.FromBase, Held: true}, err
}

// bridge lets the checkpoints that this device has checked stand in for what is lost under them. It reports whether any does.
func (m *mender) bridge(graph *history.Graph) (bridged bool) {
	for _, k := range m.checkpoints {
		if k.state.Base || k.state.Spine == nil || k.state.Shed || k.state.Verdict != checkpoint.Accepted || graph.HoldsAll(k.Parents) || m.lostChunks(k) != nil {
			continue
		}
		k.state.Base, bridged = true, true
		m.put(kv.Checkpoints, k.pos, format.Encode(&checkpoint.Stored{Signed: k.Raw, Stored: k.entry.Stored, State: k.state}))
	}
	return bridged
}

func (m *mender) lostChunks(k *revision) (lost []format.Hash) {
	for _, h := range k.Chunks[:k.Op.Snapshot+k.Op.Spine] {
		if m.chunk(h) == nil {
			lost = append(lost, h)
		}
	}
	return lost
}

// dropLooseCheckpoints erases those that were proved by history which is gone. A base stays, and a chunk that it has lost
// is stored as rotted, or the records would go on without it.
func (m *mender) dropLooseCheckpoints(graph *history.Graph) {
	for _, k := range m.checkpoints {
		switch {
		case k.state.Spine == nil:
		case !k.state.Base && !graph.HoldsAll(k.Parents):
			m.put(kv.Checkpoints, k.pos, nil)
		case !k.state.Shed && (k.state.Base || !k.state.Unused): // Another may never have been fetched.
			for _, h := range m.lostChunks(k) {
				m.writes = append(m.writes, kv.Write{Table: kv.Chunks, Key: h[:], Value: []byte{0}})
			}
		}
	}
}
