package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/status"
)

func TestARecoveryKeepsALeftEditWhoseGrantIsLate(t *testing.T) {
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, restored := d[0], d[1], d[0].Reopened()
	phone.Removes(d[2].ID()) // The phone makes the next key.
	phone.Put("mail")
	replicatest.Meet(phone, laptop)
	laptop.Put("bank")

	restored.TakeNewKeys()
	restored.HoldOrphan(laptop.LastEdit(t))
	if restored.Step(); !restored.Doubts(status.NoKey) {
		t.Fatal("it does not say that it lacks a key")
	}
	if restored.Recovers(); restored.Doubts(status.NoKey) {
		t.Error("the paper key has not ended the doubt, which a thief's rubbish can raise")
	}
	restored = restored.Reopened()
	for range 3 {
		replicatest.Meet(phone, restored)
	}
	restored.ExpectHeld("bank")
}

func TestALockedDeviceEndsTheDoubtOfALeftEditThatAPeerBrings(t *testing.T) {
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, restored := d[0], d[1], d[0].Reopened()
	phone.Removes(d[2].ID())
	phone.Put("mail")
	replicatest.Meet(phone, laptop)
	laptop.Put("bank")
	replicatest.Meet(phone, laptop)

	restored.HoldOrphan(laptop.LastEdit(t))
	restored.Step()
	restored.Lock()
	for range 3 {
		replicatest.Meet(phone, restored)
	}
	if restored.Doubts(status.NoKey) {
		t.Errorf("with the edit and its grant, it lacks %+v", restored.Reporter.Lacks())
	}
}
