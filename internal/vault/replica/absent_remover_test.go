package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/peers"
)

// To a device that has been off for a week, every peer looks absent.
func TestADeviceThatWakesLooksBeforeItGivesUpOnARemover(t *testing.T) {
	laptop, phone := oldVault(t)
	desk := laptop.pair("desk", nil)
	phone.take(laptop)
	phone.Replica.state.Joining = nil
	phone.set("bank", "under the removal")
	phone.ok(phone.Remove(desk.local.ID))
	removal := phone.trust.Roster().Of(format.Remove)[0]
	phone.ok(phone.tell(laptop, &format.Letter{Acts: []format.Signed{removal.Raw}}))
	suspect := &legacy.Merged{Suspect: true}
	if laptop.wait(peers.CheckpointGrace - local.Day); !laptop.summaries.SuspicionMayLift(suspect) {
		t.Fatal("the laptop does not wait for the history under the removal")
	}
	if laptop.wait(2 * local.Day); !laptop.summaries.SuspicionMayLift(suspect) {
		t.Error("the laptop gives up without having read its mailboxes")
	}
	if laptop.Replica.state.Looked = laptop.local.Wall; laptop.summaries.SuspicionMayLift(suspect) {
		t.Error("the laptop waits for an absent remover")
	}
}
