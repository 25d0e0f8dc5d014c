package recovery_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/lab/memdisk"
)

func TestABackupWithAnAlteredEditIsRefused(t *testing.T) {
	v, all := replicatest.NewVault(t, 1)
	laptop := all[0]
	laptop.Put("bank")
	for _, altered := range []bool{false, true} {
		disk := new(memdisk.Tables)
		v.OK(recovery.Dump(laptop.Disk, func(w kv.Write) error {
			if w.Value = slices.Clone(w.Value); altered && w.Table == kv.Bodies {
				w.Value[len(w.Value)-1] ^= 1
			}
			disk.Apply(w)
			return nil
		}))
		if err := v.Device(laptop.Keys, disk).LoadBackup(); errors.Is(err, mail.ErrBody) != altered || !altered && err != nil {
			t.Errorf("altered: %v, got %v", altered, err)
		}
	}
}
