package local

import (
	"encoding/binary"
	"fmt"
	"iter"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
)

// scanned is a stored revision on its way through scan.
type scanned struct {
	key, value []byte
	Entry
	revision *format.Revision
	err      error
}

func (s *scanned) decode(vault format.Hash) {
	if len(s.key) != 8 || format.DecodeStored(s.value, &s.Entry) != nil {
		s.err = kv.ErrDamaged
	} else if s.revision, s.err = format.ParseOwn(vault, s.Signed); s.err != nil {
		s.err = fmt.Errorf("%w: %w", kv.ErrDamaged, s.err)
	}
}

// Scan visits a table's revisions in order. Decoding is most of a start, so a batch of
// them is decoded on all processors.
func (st *Store) Scan(t kv.Table, visit func(pos uint64, e *Entry, rev *format.Revision) error) error {
	const batchSize, leastShare = 2048, 64
	var batch []*scanned
	drain := func() error {
		parallel.Share(batch, len(batch)/leastShare, func(share iter.Seq2[int, *scanned]) {
			for _, s := range share {
				s.decode(st.Vault)
			}
		})
		for _, s := range batch {
			if s.err != nil {
				return s.err
			}
			if st.Left = st.Left || s.revision.IsBlanked(); st.Left && st.Backup {
				return ErrLeft
			}
			if err := visit(binary.BigEndian.Uint64(s.key), &s.Entry, s.revision); err != nil {
				return err
			}
		}
		batch = batch[:0]
		return nil
	}
	err := st.Tx.Stored().Scan(t, func(key, value []byte) error {
		if batch = append(batch, &scanned{key: key, value: value}); len(batch) < batchSize {
			return nil
		}
		return drain()
	})
	if err != nil {
		return err
	}
	return drain()
}

// ErrLeft says that a store can only be read.
var ErrLeft = fmt.Errorf("%w, since it is the vault that a device has left: that device's passphrase reads and exports it, and no paper key opens it", kv.ErrReadOnly)

var ErrNoBody = fmt.Errorf("%w: the contents of a revision are missing", kv.ErrDamaged)

func ScanInto[T any](d kv.Disk, t kv.Table, into *[]T) error {
	return d.Scan(t, func(_, value []byte) error {
		var v T
		if format.DecodeStored(value, &v) != nil {
			return kv.ErrDamaged
		}
		*into = append(*into, v)
		return nil
	})
}

func NewNode(r *format.Revision, pos uint64, e *Entry) *history.Node {
	n := &history.Node{
		Link: r.Link(), Kind: r.Kind, Parents: r.Parents, Chunks: r.Chunks, Time: r.Time,
		Stored: e.Stored, Pos: pos, Size: e.Size, Local: e.Local,
	}
	if r.Op != nil {
		n.Original, n.BodyVersion, n.More = r.Op.Original, r.Op.BodyVersion, r.Op.More && r.Kind == format.Edit
		n.Continues = r.Op.Continues && r.Kind == format.Edit
	}
	return n
}
