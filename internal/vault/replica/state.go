package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/repair"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/timeline"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// state is the anti-rollback state. Its size follows the number of devices and
// mailboxes, never the number of edits.
// Each package declares its own share. The shares are stored as one map, so no two may use one key.
type state struct {
	local.Standing
	peers.StoredPeers
	timeline.StoredAge
	servers.StoredVisits
	servers.StoredBoxes
	servers.StoredUnread
	letters.StoredOutsiders
	content.StoredDebts
	content.StoredCounts
	peering.StoredCounters
	peering.StoredSeal
	removal.StoredJudgement
	letters.StoredStrangers
	repair.StoredHoles
	compaction.StoredFailure
	wanted.StoredPatrol

	// Introduced says that the store has an introduction.
	Introduced bool `cbor:"51,keyasint,omitempty"`
	// StrandedTips end this device's own chain as the last salvage found it, unless that can never be whole again.
	StrandedTips []format.Ref `cbor:"743,keyasint,omitempty"`
	// Layout is stateLayout. Earlier layouts also used the keys 7, 12, 16, 19 to 22, 80, 85, 87 and 187.
	Layout uint8 `cbor:"18,keyasint,omitempty"`
}

// An earlier release refuses a state of stateLayout, since it would drop the keys that it does not know.
// Those from oldestLayout on are read as they are.
const stateLayout, oldestLayout = format.Protocol, 2

func (s *state) makeMaps() {
	s.Peers, s.Boxes = map[format.DeviceID]*peers.Kept{}, map[wire.Name]*servers.Box{}
}

func (r *Replica) saveState() {
	r.countRecords()
	if head := r.local.Graph.Head(); head != r.state.Head {
		r.state.Head = head
		r.tx.Trace().Frontier = peering.TraceRefs(r.local.Graph.Frontier())
	}
	data := format.Encode(r.storedState())
	r.tx.Put(kv.Meta, local.StateKey, data)
	r.tx.Trace().StateBytes = len(data)
	r.timeline.NoteAgeSaved()
	r.tx.Clear(txn.State)
}

// Touch notes a change to state that a crash may lose without harm.
func (r *Replica) Touch() { r.cfg.Observer.Unsaved(false) }

func (r *Replica) nextPos() uint64 {
	r.state.Pos++
	return r.state.Pos
}

// storedState returns the state as it goes to disk.
func (r *Replica) storedState() *state {
	stored := r.state
	stored.StoredPeers = r.peers.ForDisk(r.state.StoredPeers)
	return &stored
}
