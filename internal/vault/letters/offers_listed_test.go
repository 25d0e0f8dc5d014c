package letters_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// An answer offers only the first pages of what is not listed, so an act that is left out would be offered for ever.
func TestEveryActIsListed(t *testing.T) {
	_, d := replicatest.NewVault(t, 1)
	for len(d[0].Roster().Acts) <= format.MaxListed {
		d[0].TakeNewKeys()
	}
	letter, p := new(format.Letter), peers.Asker(d[0].Statement(), nil)
	d[0].Offers.ListActs(letter)
	if _, err := letter.Marshal(); err != nil {
		t.Fatal(err)
	}
	p.TakeList(letter, p.Stated)
	for i, a := range d[0].Roster().Acts {
		if !p.Lists(a.Hash) {
			t.Fatalf("act %d is not listed", i)
		}
	}
}
