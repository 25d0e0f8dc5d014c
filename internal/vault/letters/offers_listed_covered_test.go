package letters_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// A restored device can take a base whose links pass an act that it never got.
func TestAnActThatAPeerDoesNotListIsSentThoughItsTipsAreBeyondIt(t *testing.T) {
	t.Parallel()
	laptop, _ := replicatest.LargeFolder(t)
	stated, pull := *laptop.Statement(), new(format.Letter)
	stated.Roster[0]++
	laptop.Offers.ListActs(pull)
	last := len(pull.Held) - 1
	lacked := pull.Held[last]
	pull.Held = pull.Held[:last]
	asker := peers.Asker(&stated, nil)
	asker.TakeList(pull, &stated)
	if acts := laptop.Offers.ActsFor(asker); len(acts) != 1 || acts[0].Hash.Short() != lacked {
		t.Errorf("%d acts are sent, want only the one that is lacked", len(acts))
	}
}
