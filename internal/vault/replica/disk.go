package replica

import (
	"encoding/binary"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
)

func posKey(pos uint64) []byte { return binary.BigEndian.AppendUint64(nil, pos) }

func (r *Replica) nextPos() uint64 {
	r.state.Pos++
	return r.state.Pos
}

// entry is a revision in the Log table, where its body is apart, or in the Acts table.
type entry struct {
	_      struct{} `cbor:",toarray"`
	Signed format.Signed
	Size   int
	Stored int64
	Local  bool
}

// header reads a stored revision without its body.
func (r *Replica) header(n *history.Node) format.Signed {
	var e entry
	if data := r.tx.Get(kv.Log, posKey(n.Pos)); data != nil && format.DecodeStored(data, &e) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
	return e.Signed
}

func (r *Replica) body(n *history.Node) []byte { return r.tx.Get(kv.Bodies, posKey(n.Pos)) }

// signed reads a whole stored revision.
func (r *Replica) signed(n *history.Node) format.Signed {
	if n.Kind.IsAct() {
		return r.acts[n.Hash].Raw
	}
	s := r.header(n)
	s.Body = r.body(n)
	return s
}

// nonNil keeps an empty value from meaning a deletion.
func nonNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

// readBlock is readChunk for the history.
func (r *Replica) readBlock(h format.Hash) []byte {
	data, err := r.chunks.Read(h)
	r.tx.Fail(err)
	return data
}

// spareNeeded follows work that each start repeats. Unless the graph is new, TakeNeeded must precede that work.
func (r *Replica) spareNeeded() {
	for h := range r.graph.TakeNeeded() {
		r.chunks.Spare(h)
	}
}

// addNode adds a revision to the history. One that branches off erased history is attached inside a block.
func (r *Replica) addNode(n *history.Node) error {
	r.graph.TakeNeeded()
	defer r.spareNeeded()
	return r.graph.Add(n)
}
