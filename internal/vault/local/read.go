package local

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
)

// StoredOf returns those of some chunks that are stored, sound or not, each once.
func (st *Store) StoredOf(chunks []format.Hash) []format.Hash {
	slices.SortFunc(chunks, format.Hash.Compare)
	return slices.DeleteFunc(slices.Compact(chunks), func(h format.Hash) bool { return !st.Chunks.Stores(h) })
}

// ReadChunk returns a chunk that must be stored, and keeps a failure for the commit.
func (st *Store) ReadChunk(h format.Hash) []byte {
	data, err := st.Tx.Copy(kv.Chunks, h[:])
	data, err = st.Chunks.OrSpare(h, data, err)
	st.Tx.Fail(err)
	return data
}

func OriginOf(n *history.Node) records.Origin {
	return records.Origin{Author: n.Author, Seq: n.Seq, Rev: n.Hash, Time: n.Time}
}

// Entry is a revision in the Log table, where its body is apart, or in the Acts table.
type Entry struct {
	_      struct{} `cbor:",toarray"`
	Signed format.Signed
	Size   int
	Stored int64
	Local  bool
}

// Header reads a stored revision without its body.
func (st *Store) Header(n *history.Node) format.Signed {
	var e Entry
	if data := st.Tx.Get(kv.Log, kv.PosKey(n.Pos)); data != nil && format.DecodeStored(data, &e) != nil {
		st.Tx.Fail(kv.ErrDamaged)
	}
	return e.Signed
}

func (st *Store) Body(n *history.Node) []byte { return st.Tx.Get(kv.Bodies, kv.PosKey(n.Pos)) }

type editKey struct {
	edit format.Hash
	key  format.KeyID
}

// KeyOf returns the content key that an edit's body names, if it has one. Every status asks
// that of each author's latest edit, which may be a large import, so it is read once.
func (st *Store) KeyOf(n *history.Node) (format.KeyID, bool) {
	if st.keys[n.Author].edit != n.Hash {
		body := st.Body(n)
		if len(body) < len(format.KeyID{}) {
			return format.KeyID{}, false
		}
		st.keys[n.Author] = editKey{n.Hash, format.KeyID(body)}
	}
	return st.keys[n.Author].key, true
}

// ReadBlock is ReadChunk for the history.
func (st *Store) ReadBlock(h format.Hash) []byte {
	data, err := st.Chunks.Read(h)
	st.Tx.Fail(err)
	return data
}

// SpareNeeded follows work that each start repeats. Unless the graph is new, TakeNeeded must precede that work.
func (st *Store) SpareNeeded() {
	for h := range st.Graph.TakeNeeded() {
		st.Chunks.Spare(h)
	}
}

// AddNode adds a revision to the history. One that branches off erased history is attached inside a block.
func (st *Store) AddNode(n *history.Node) error {
	st.Graph.TakeNeeded()
	defer st.SpareNeeded()
	return st.Graph.Add(n)
}

// Followed returns what must apply for a stored edit to, beside itself.
func (st *Store) Followed(n *history.Node) []format.Ref {
	if n.Original == nil {
		return nil
	}
	rev, err := format.ParseRevision(st.Vault, st.Header(n))
	if st.Tx.Fail(err); err != nil {
		return nil
	}
	return rev.Op.Follows
}

func (st *Store) IsOld(o records.Origin) bool { return !st.Graph.Holds(records.RefOf(o)) }

// CheckBody follows a failure to decrypt one. A wrong body would otherwise pass for one that a hostile author made unreadable.
func (st *Store) CheckBody(n *history.Node) {
	signed := st.Header(n)
	signed.Body = st.Body(n)
	if rev, err := format.ParseRevision(st.Vault, signed); err != nil || !rev.Whole() {
		st.Tx.Fail(ErrNoBody)
	}
}
