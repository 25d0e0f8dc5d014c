package mail_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestOnlyARevisionAsItsAuthorSignedItIsStored(t *testing.T) {
	for name, alter := range map[string]func(*format.Signed){
		"":          func(*format.Signed) {},
		"signature": func(s *format.Signed) { s.Sig[0] ^= 1 },
		"body":      func(s *format.Signed) { s.Body = append(slices.Clone(s.Body), 0) },
	} {
		_, all := replicatest.NewVault(t, 2)
		laptop, phone := all[0], all[1]
		laptop.Put("bank")
		letter := laptop.Enclose(new(format.Letter), nil, laptop.Offers.RevisionsFor(laptop.Peer(phone)))
		alter(&letter.Revisions[len(letter.Revisions)-1])
		refused := laptop.Send(phone, letter)
		if stored := phone.Graph().Head() == laptop.Graph().Head(); stored != (name == "") || stored != (refused == nil) {
			t.Errorf("with %q altered, it is stored: %v, and refused: %v", name, stored, refused)
		}
	}
}
