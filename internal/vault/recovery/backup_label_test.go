package recovery_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAFrontierAloneCoversNoCopy(t *testing.T) {
	_, d := replicatest.NewVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.ImportFiles(10)
	whole := laptop.Label()
	expect := func(when string, earlier recovery.Label, want recovery.Coverage) {
		t.Helper()
		if got := phone.Auditor.Compare(phone.Label(), earlier); got != want {
			t.Errorf("%s: %v, not %v", when, got, want)
		}
	}
	expect("without the edit", whole, recovery.Fuller)
	laptop.TellWithoutChunks(phone)
	expect("without the attachment", whole, recovery.Unproved)
	expect("against a copy with the same gap", phone.Label(), recovery.Covered)
	replicatest.Meet(laptop, phone)
	expect("with all", whole, recovery.Covered)
	expect("against a copy with a parked edit", recovery.NewLabel(whole.Frontier, nil, []format.Hash{{1}}), recovery.Unproved)
}
