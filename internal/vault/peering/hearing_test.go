package peering_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestOnlyAPeersOwnLaterStatementCounts(t *testing.T) {
	_, all := replicatest.NewVault(t, 3)
	laptop, phone, thief := all[0], all[1], all[2]
	passOn := func(s *format.SignedStatement) { thief.Send(laptop, &format.Letter{Gossip: [][]byte{s.Raw}}) }
	earlier := phone.Statement()
	phone.Restate()
	latest, next := phone.Statement(), phone.Statements.Draft()
	next.Counter++

	passOn(latest)
	passOn(earlier)
	passOn(format.NewStatement(laptop.Vault(), next, thief.Keys.Link.Sign))
	if got := laptop.Peer(phone).Stated.Counter; got != latest.Counter {
		t.Errorf("the laptop goes by statement %d, want %d", got, latest.Counter)
	}
}
