package migrate_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/old/migrate"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/wanted"
)

// signer stands in for the replica, and notes what it is asked to sign.
type signer struct {
	migrate.Replica
	signed []format.Header
}

func (s *signer) Sign(h format.Header) (*format.Revision, error) {
	s.signed = append(s.signed, h)
	return &format.Revision{Header: h}, nil
}

func TestLooseEditsAreSealedOnceOrRefusedAloud(t *testing.T) {
	for _, c := range []struct {
		name                   string
		edit, joining, refused bool
		seals                  int
	}{
		{name: "nothing came"},
		{name: "an edit", edit: true, seals: 1},
		{name: "an edit, to a newcomer that cannot sign yet", edit: true, joining: true, refused: true},
		{name: "nothing, to such a newcomer", joining: true},
	} {
		s, replica := replicatest.NewOldStore(t), new(signer)
		lists := servers.New(nil, nil, nil, s.Store, s.Findings, s.Acts, s.History.Peers, nil, nil, nil).Editions
		chunks := wanted.New(nil, s.History, new(content.Parts), lists, nil).Chunks
		mg := migrate.New(s.History, nil, nil, chunks, new(peering.Parts), nil, replica)
		if c.edit {
			mg.Unsealed().Revisions = []*format.Revision{s.OldEdit(s.Keys)}
		}
		if c.joining {
			s.Joining = []format.Ref{{}}
		}
		if err := mg.FinishOldDeposit(); (err != nil) != c.refused {
			t.Errorf("%s: %v", c.name, err)
		}
		if err := mg.FinishOldLetters(); err != nil || len(replica.signed) != c.seals {
			t.Errorf("%s: after a second call, %d seals and %v", c.name, len(replica.signed), err)
		}
		for _, h := range replica.signed {
			if h.Kind != format.Seal || h.Op.Packed != 1 || !s.Chunks.HasAll(h.Chunks) {
				t.Errorf("%s: the seal's pack is not stored: %+v", c.name, h)
			}
		}
	}
}
