package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/lab/memdisk"
)

func TestBackupNamesItsSignerAndNobodyElse(t *testing.T) {
	v, d := newVault(t, 2)
	dump := func(d *device) (entries []kv.Write) {
		v.ok(d.DumpSigned(func(w kv.Write) error { entries = append(entries, w); return nil }))
		return entries
	}
	load := func(entries ...kv.Write) *device {
		backup := v.device(nil, new(memdisk.Tables))
		backup.disk.Apply(entries...)
		v.ok(backup.LoadBackup())
		return backup
	}
	owners := dump(d[0])
	last := len(owners) - 1
	if signer, at, err := load(owners...).BackupSigner(); err != nil || signer.ID != d[0].ID() || at > v.wall || at < v.wall-100 {
		t.Errorf("a genuine backup is by %v at %d: %v", signer, at, err)
	}
	if signer, _, err := load(owners[:last]...).BackupSigner(); signer != nil || err != nil {
		t.Errorf("an unsigned backup is by %v: %v", signer, err)
	}
	d[0].put("later")
	later, thiefs := dump(d[0]), dump(d[1])
	for name, signature := range map[string]kv.Write{"another backup's": later[len(later)-1], "another device's": thiefs[len(thiefs)-1]} {
		if _, _, err := load(append(owners[:last:last], signature)...).BackupSigner(); err == nil {
			t.Errorf("%s signature was taken", name)
		}
	}
}
