package erase_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/txn"
)

func TestADamagedFileOfTheAtticIsNamedAndCostsNoOthersRecords(t *testing.T) {
	v, all := replicatest.NewVault(t, 1)
	laptop := all[0]
	laptop.Put("bank")
	laptop.Purge("bank")
	laptop.Background.WriteCheckpoint()
	if laptop.Step(); laptop.StoresEdits() {
		t.Fatal("nothing was erased")
	}
	files := slices.Values(append([]txn.AtticFile{{Name: "rubbish", Data: []byte("rubbish")}}, laptop.AtticFiles...))
	if _, _, err := laptop.Past.Vanished(laptop.Keys, files); !errors.Is(err, erase.ErrPaperKey) {
		t.Errorf("the device's own key gives %v", err)
	}
	vanished, damaged, err := laptop.Past.Vanished(v.Paper, files)
	v.OK(err)
	_, back, err := vanished.Unpurge(v.Wall, rand.Reader, transfer.Unpurging{})
	if v.OK(err); !slices.Equal(damaged, []string{"rubbish"}) || len(back) != 1 || back[0].Path != "bank" {
		t.Errorf("damaged: %v, back: %v", damaged, back)
	}
}
