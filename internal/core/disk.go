package core

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
)

type cell struct {
	table kv.Table
	key   string
}

func posKey(pos uint64) []byte { return binary.BigEndian.AppendUint64(nil, pos) }

func (c *Core) nextPos() uint64 {
	c.state.Pos++
	return c.state.Pos
}

func (c *Core) put(t kv.Table, key, value []byte) {
	c.out.Writes = append(c.out.Writes, kv.Write{Table: t, Key: key, Value: value})
	c.pending[cell{t, string(key)}] = value
}

// get reads a key that must exist. A failure is kept for Flush to report.
func (c *Core) get(t kv.Table, key []byte) []byte {
	if value, ok := c.pending[cell{t, string(key)}]; ok {
		return value
	}
	value, err := c.own(t, key)
	c.fail(err)
	return value
}

// own is get for a caller that writes to the value. It changes nothing, so calls may overlap.
func (c *Core) own(t kv.Table, key []byte) ([]byte, error) {
	if value, ok := c.pending[cell{t, string(key)}]; ok {
		return bytes.Clone(value), nil
	}
	value, err := c.cfg.Disk.Get(t, key)
	if err == nil && value == nil {
		err = fmt.Errorf("%w: an entry is missing", kv.ErrDamaged)
	}
	return value, err
}

func (c *Core) fail(err error) {
	if c.err == nil {
		c.err = err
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
func (c *Core) header(n *history.Node) format.Signed {
	var e entry
	if data := c.get(kv.Log, posKey(n.Pos)); data != nil && format.Decode(data, &e) != nil {
		c.fail(kv.ErrDamaged)
	}
	return e.Signed
}

func (c *Core) body(n *history.Node) []byte { return c.get(kv.Bodies, posKey(n.Pos)) }

// signed reads a whole stored revision.
func (c *Core) signed(n *history.Node) format.Signed {
	if n.Kind.IsAct() {
		return c.acts[n.Hash].Raw
	}
	s := c.header(n)
	s.Body = c.body(n)
	return s
}

// nonNil keeps an empty value from meaning a deletion.
func nonNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}
