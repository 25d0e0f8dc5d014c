package replicatest

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/lab/memdisk"
)

// OldStore is the lowest parts of a device whose vault format version 1 made.
type OldStore struct {
	*local.Store
	History  *checkpoint.History
	Findings *findings.List
	Acts     *trust.Acts
	Keys     *crypt.Device

	tb testing.TB
}

// NewOldStore returns the founder's, with nothing but the genesis.
func NewOldStore(tb testing.TB) *OldStore {
	s := &OldStore{Store: local.New(new(memdisk.Tables)), Keys: crypt.NewDevice(rand.Reader, "laptop"), tb: tb}
	s.History = checkpoint.NewHistory(s.Store, history.Span, nil)
	s.Findings, s.Acts, s.ID = s.History.Findings, s.History.Trust, s.Keys.Identity.ID()
	op := &format.Op{Device: s.Keys.Identity, Paper: crypt.PaperDevice(crypt.Secret{1}).Identity}
	genesis := s.signOld(s.Keys, format.Header{Kind: format.Genesis, Seq: 1, Op: op})
	s.Vault = genesis.Hash
	s.Acts.Store(genesis, s.nextPos)
	s.Acts.BuildRoster()
	return s
}

func (s *OldStore) nextPos() uint64 {
	s.Pos++
	return s.Pos
}

func (s *OldStore) signOld(signer *crypt.Device, h format.Header) *format.Revision {
	body := make([]byte, 32)
	h.Author, h.Body = s.ID, sha256.Sum256(body)
	rev, err := format.ParseRevision(s.Vault, format.Signed{Header: append([]byte{legacy.Version}, format.Encode(&h)...), Body: body})
	if err != nil {
		s.tb.Fatal(err)
	}
	rev.Raw.Sig = signer.Author.Sign(rev.Hash)
	return rev
}

// OldEdit returns the founder's first edit of version 1, whoever signs it.
func (s *OldStore) OldEdit(signer *crypt.Device) *format.Revision {
	return s.signOld(signer, format.Header{Kind: format.Edit, Seq: 2, Parents: []format.Ref{s.Acts.Get(s.Vault).Ref()}})
}

// AddSeal stores a seal as if a peer had sent it, without its chunks.
func (s *OldStore) AddSeal(pack, attachments []format.Hash) *history.Node {
	rev := format.NewRevision(s.Vault, format.Header{
		Kind: format.Seal, Author: s.ID, Seq: s.Graph.Top(s.ID) + 1, Parents: s.Graph.Frontier(),
		Chunks: slices.Concat(pack, attachments), Op: &format.Op{Packed: len(pack)},
	}, nil, s.Keys.Link.Sign)
	entry := &local.Entry{Signed: rev.Raw, Size: rev.Raw.Size()}
	n := local.NewNode(rev, s.nextPos(), entry)
	if err := s.AddNode(n); err != nil {
		s.tb.Fatal(err)
	}
	s.Tx.Put(kv.Log, kv.PosKey(n.Pos), format.Encode(entry))
	s.Chunks.Expect(n)
	return n
}
