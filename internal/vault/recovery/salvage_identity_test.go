package recovery_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/lab/memdisk"
)

type staged struct{ *memdisk.Tables }

func (s staged) Commit(writes []kv.Write) error { s.Apply(writes...); return nil }

func TestAStoreWithoutItsKeysIsKnownByItsHistory(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 1)
	check := func(when string) {
		v.Wall += 1000
		replicatest.Meet(all...)
		for i, d := range all {
			disk := d.Disk.Clone()
			disk.Apply(kv.Write{Table: kv.Meta, Key: keys.IdentityKey})
			if self, err := recovery.SalvageIdentity(staged{disk}); self.Device != d.ID() || self.Vault != d.Vault() {
				t.Errorf("%s, device %d is taken for %s (%v)", when, i, self.Device, err)
			}
		}
	}
	check("at first")
	for _, name := range []string{"nas", "phone"} {
		newcomer, _ := all[0].Invite(name)
		all = append(all, newcomer)
		check("after a pairing")
	}
	all[0].Put("bank")
	check("after a save")
	for _, d := range all[:2] {
		d.TakeNewKeys()
		check("after a renewal")
	}
}
