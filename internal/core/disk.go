package core

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// Table is one keyspace of a device's store.
type Table uint8

// The tables. docs/protocol.md lists their keys and values.
const (
	Meta Table = iota
	Log
	Bodies
	Acts
	Chunks
	Findings
	Orphans
	NumTables
)

// Disk reads what earlier Writes have stored. Returned bytes belong to the caller.
type Disk interface {
	// Get returns nil for a key that is absent. Calls of it may overlap.
	Get(t Table, key []byte) ([]byte, error)
	// Scan and Sizes visit a table in the order of its keys.
	Scan(t Table, visit func(key, value []byte) error) error
	Sizes(t Table, visit func(key []byte, size int)) error
}

// Write sets a key, or deletes it if Value is nil. The writes of one Output are one transaction.
type Write struct {
	_          struct{} `cbor:",toarray"`
	Table      Table
	Key, Value []byte
}

type cell struct {
	table Table
	key   string
}

func posKey(pos uint64) []byte { return binary.BigEndian.AppendUint64(nil, pos) }

func (c *Core) nextPos() uint64 {
	c.state.Pos++
	return c.state.Pos
}

func (c *Core) put(t Table, key, value []byte) {
	c.out.Writes = append(c.out.Writes, Write{Table: t, Key: key, Value: value})
	c.pending[cell{t, string(key)}] = value
}

// get reads a key that must exist. A failure is kept for Flush to report.
func (c *Core) get(t Table, key []byte) []byte {
	if value, ok := c.pending[cell{t, string(key)}]; ok {
		return value
	}
	value, err := c.own(t, key)
	c.fail(err)
	return value
}

// own is get for a caller that writes to the value. It changes nothing, so calls may overlap.
func (c *Core) own(t Table, key []byte) ([]byte, error) {
	if value, ok := c.pending[cell{t, string(key)}]; ok {
		return bytes.Clone(value), nil
	}
	value, err := c.cfg.Disk.Get(t, key)
	if err == nil && value == nil {
		err = fmt.Errorf("%w: an entry is missing", ErrDamaged)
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
	if data := c.get(Log, posKey(n.Pos)); data != nil && format.Decode(data, &e) != nil {
		c.fail(ErrDamaged)
	}
	return e.Signed
}

func (c *Core) body(n *history.Node) []byte { return c.get(Bodies, posKey(n.Pos)) }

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
