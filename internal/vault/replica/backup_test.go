package replica_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/lab/memdisk"
)

func TestBackupNamesItsSignerAndNobodyElse(t *testing.T) {
	v, d := replicatest.NewVault(t, 2)
	dump := func(d *replicatest.Device) (entries []kv.Write) {
		v.OK(d.DumpSigned(func(w kv.Write) error { entries = append(entries, w); return nil }))
		return entries
	}
	load := func(entries ...kv.Write) *replicatest.Device {
		backup := v.Device(nil, new(memdisk.Tables))
		backup.Disk.Apply(entries...)
		v.OK(backup.LoadBackup())
		return backup
	}
	owners := dump(d[0])
	last := len(owners) - 1
	if signer, at, err := load(owners...).Auditor.BackupSigner(); err != nil || signer.ID != d[0].ID() || at > v.Wall || at < v.Wall-100 {
		t.Errorf("a genuine backup is by %v at %d: %v", signer, at, err)
	}
	if signer, _, err := load(owners[:last]...).Auditor.BackupSigner(); signer != nil || err != nil {
		t.Errorf("an unsigned backup is by %v: %v", signer, err)
	}
	d[0].Put("later")
	later, thiefs := dump(d[0]), dump(d[1])
	for name, signature := range map[string]kv.Write{"another backup's": later[len(later)-1], "another device's": thiefs[len(thiefs)-1]} {
		if _, _, err := load(append(owners[:last:last], signature)...).Auditor.BackupSigner(); err == nil {
			t.Errorf("%s signature was taken", name)
		}
	}
}

func TestBackupSignatureCoversTheValuesAndTheTime(t *testing.T) {
	v, d := replicatest.NewVault(t, 1)
	d[0].Wanted.PutChunk([]byte("part of an attachment"))
	d[0].Step()
	// The time follows the two bytes that open the signature's array and its number.
	for table, at := range map[kv.Table]int{kv.Chunks: 0, kv.Meta: 9} {
		backup := v.Device(nil, new(memdisk.Tables))
		v.OK(d[0].DumpSigned(func(w kv.Write) error {
			if w.Table == table && (table != kv.Meta || string(w.Key) == "backup signature") {
				w.Value = slices.Clone(w.Value)
				w.Value[at] ^= 1
			}
			backup.Disk.Apply(w)
			return nil
		}))
		err := backup.LoadBackup()
		if err == nil {
			_, _, err = backup.Auditor.BackupSigner()
		}
		if err == nil {
			t.Errorf("table %d can be altered", table)
		}
	}
}
