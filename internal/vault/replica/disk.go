package replica

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
)

type cell struct {
	table kv.Table
	key   string
}

func posKey(pos uint64) []byte { return binary.BigEndian.AppendUint64(nil, pos) }

func (r *Replica) nextPos() uint64 {
	r.state.Pos++
	return r.state.Pos
}

func (r *Replica) put(t kv.Table, key, value []byte) {
	r.Written()
	r.out.Writes = append(r.out.Writes, kv.Write{Table: t, Key: key, Value: value})
	r.pending[cell{t, string(key)}] = value
}

// get reads a key that must exist. A failure is kept for Flush to report.
func (r *Replica) get(t kv.Table, key []byte) []byte {
	if value, ok := r.pending[cell{t, string(key)}]; ok {
		return value
	}
	value, err := r.own(t, key)
	r.fail(err)
	return value
}

// own is get for a caller that writes to the value. It changes nothing, so calls may overlap.
func (r *Replica) own(t kv.Table, key []byte) ([]byte, error) {
	if value, ok := r.pending[cell{t, string(key)}]; ok {
		return bytes.Clone(value), nil
	}
	value, err := r.cfg.Disk.Get(t, key)
	if err == nil && value == nil {
		err = fmt.Errorf("%w: an entry is missing", kv.ErrDamaged)
	}
	return value, err
}

func (r *Replica) fail(err error) {
	if r.err == nil {
		r.err = err
	}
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
	if data := r.get(kv.Log, posKey(n.Pos)); data != nil && format.DecodeStored(data, &e) != nil {
		r.fail(kv.ErrDamaged)
	}
	return e.Signed
}

func (r *Replica) body(n *history.Node) []byte { return r.get(kv.Bodies, posKey(n.Pos)) }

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
