package backup_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/recovery/backup"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAFrontierAloneCoversNoCopy(t *testing.T) {
	_, d := replicatest.NewVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.ImportFiles(10)
	whole := laptop.Label()
	expect := func(when string, earlier backup.Label, want backup.Coverage) {
		t.Helper()
		if got := phone.Auditor.Compare(phone.Label(), earlier); got != want {
			t.Errorf("%s: %v, not %v", when, got, want)
		}
	}
	expect("without the edit", whole, backup.Fuller)
	laptop.TellWithoutChunks(phone)
	expect("without the attachment", whole, backup.Unproved)
	expect("against a copy with the same gap", phone.Label(), backup.Covered)
	replicatest.Meet(laptop, phone)
	expect("with all", whole, backup.Covered)
	expect("against a copy with a parked edit", backup.NewLabel(whole.Frontier, nil, []format.Hash{{1}}), backup.Unproved)
}
