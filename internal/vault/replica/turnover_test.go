package replica_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/recovery/backup"
	"keystead.example/keystead/lab/memdisk"
)

var turnover = flag.Int("turnover", 240, "how many devices come and go in the tests of an old vault")

func actBytes(d *device) (size int) {
	for _, a := range d.Roster().Acts {
		size += trust.ActSize(a)
	}
	return size
}

// checkOldVault pairs a device into a vault with a long past, and requires that nothing but the acts has grown with it.
func checkOldVault(t *testing.T, v *vault, sponsor, other *device, paths ...string) {
	sponsor.put("purged")
	sponsor.edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.wall, rand.Reader, "purged") })
	sponsor.Aside.WriteCheckpoint()
	sponsor.commit()
	meet(sponsor, other)
	if len(sponsor.Statement().Bases) != 1 {
		t.Error("no history was erased")
	}
	newcomer, welcome := sponsor.welcome("newcomer")
	newcomer = newcomer.reopened()
	meet(newcomer, other) // Its sponsor need not be the one that it syncs with.
	meet(sponsor, other, newcomer)
	newcomer.put("new")
	meet(sponsor, other, newcomer)
	for _, d := range []*device{sponsor, other, newcomer, newcomer.reopened()} {
		d.expect(append(paths, "new")...)
		d.expectQuiet()
		if d.Acks.LocalOnly() != 0 || d.Graph().Head() != sponsor.Graph().Head() || len(d.Peers()) != 2 {
			t.Errorf("%s has %d edits local-only and %d peers, or another head", d.Self().Name, d.Acks.LocalOnly(), len(d.Peers()))
		}
	}
	statement, perDevice := len(newcomer.Statement().Raw), actBytes(newcomer) / *turnover
	t.Logf("welcome %d B, statement %d B, state %d B, acts %d B for each device", welcome, statement, newcomer.stateBytes, perDevice)
	const lastRemoval = 34 * 512 // It may list that many acts.
	grown := statement > 700 || newcomer.stateBytes > 3<<10 || perDevice > 8<<10 || welcome > 16<<10+lastRemoval
	if len(sponsor.Roster().Members) < *turnover || grown {
		t.Error("something grows with the devices that have gone")
	}

	disk := new(memdisk.Tables)
	v.ok(backup.Dump(newcomer.disk, func(w kv.Write) error { disk.Apply(w); return nil }))
	rescued := v.device(crypt.NewDevice(rand.Reader, "rescued"), disk)
	v.ok(rescued.LoadBackup())
	v.ok(rescued.Recover(v.paper, rescued.keys, crypt.Wrapped{}, false))
	rescued.expect(paths...)
}

func TestPairingOutlastsRenewals(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	d[0].put("first")
	for i := range *turnover {
		if d[0].renew(); i%20 == 0 {
			d[0].put(fmt.Sprint("edit", i))
			meet(d...)
		}
	}
	checkOldVault(t, v, d[0], d[1], "first", "edit0", "edit20")
}

// The sponsor's own removal must then list every admission that an edit depends on.
func TestPairingOutlastsVisitors(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	for range *turnover {
		keys := crypt.NewDevice(rand.Reader, "visitor")
		v.ok(d[0].Admit(keys.Identity, keys.Consent(d[0].Vault().Hint(), format.Hash{1})))
		v.ok(d[0].Remove(keys.Identity.ID()))
		d[0].commit()
	}
	last, _ := d[0].welcome("last")
	meet(d[0], last)
	last.put("by the last")
	meet(d[0], last)
	v.ok(d[0].Remove(last.ID()))
	d[0].renew()
	meet(d...)
	checkOldVault(t, v, d[0], d[1], "by the last")
}

func TestNewcomerHeedsNoDeviceWhoseRemovalItHasYetToFetch(t *testing.T) {
	v, d := newVault(t, 2)
	sponsor, thief := d[0], d[1]
	v.ok(sponsor.Remove(thief.ID()))
	for range 30 {
		sponsor.renew()
	}
	newcomer, _ := sponsor.welcome("newcomer")
	admission := sponsor.Roster().Get(thief.ID()).Admission
	sponsor.send(newcomer, sponsor.Enclose(new(format.Letter), []*format.Revision{admission}, nil))
	strike := thief.forge(format.Header{Kind: format.Approve, Op: &format.Op{Target: new(sponsor.ID())}})
	thief.send(newcomer, &format.Letter{Acts: []format.Signed{strike.Raw}})
	if roster := newcomer.Roster(); roster.Get(thief.ID()) == nil || len(roster.Of(format.Approve)) > 0 || newcomer.peer(thief) != nil {
		t.Fatal("the newcomer takes a removed device for a peer")
	}
}
