package servers_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestARestartOwnsSlotsOnlyInTheMailboxesThatItMayHaveWritten(t *testing.T) {
	_, all := replicatest.NewVault(t, 1)
	written, other := wire.Name{1}, wire.Name{2}
	laptop := all[0].Reopened()
	laptop.Boxes.AllowDeposits(written)
	laptop.Restate()
	counter := laptop.Statement().Counter
	laptop.Step()

	again := laptop.Reopened()
	if again.Boxes.Resumed(written) < counter {
		t.Error("its own deposit would pass for a copy's")
	}
	if again.Boxes.Resumed(other) >= counter {
		t.Error("a copy's deposit would pass for its own")
	}
	if again.Boxes.KeepBoxes(nil); again.Boxes.Resumed(written) < counter {
		t.Error("once the mailbox is forgotten, its own deposit would pass for a copy's")
	}
}
