package peering_test

import (
	"crypto/rand"
	"flag"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/lab/memdisk"
)

var turnover = flag.Int("turnover", 240, "how many devices come and go in the tests of an old vault")

// checkOldVault pairs a device into a vault with a long past, and requires that nothing but the acts has grown with it.
func checkOldVault(t *testing.T, v *replicatest.Vault, sponsor, other *replicatest.Device, paths ...string) {
	sponsor.Put("purged")
	sponsor.Edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.Wall, rand.Reader, "purged") })
	sponsor.Background.WriteCheckpoint()
	sponsor.Step()
	replicatest.Meet(sponsor, other)
	if len(sponsor.Statement().Bases) != 1 {
		t.Error("no history was erased")
	}
	newcomer, welcome := sponsor.Invite("newcomer")
	newcomer = newcomer.Reopened()
	replicatest.Meet(newcomer, other) // Its sponsor need not be the one that it syncs with.
	replicatest.Meet(sponsor, other, newcomer)
	newcomer.Put("new")
	replicatest.Meet(sponsor, other, newcomer)
	for _, d := range []*replicatest.Device{sponsor, other, newcomer, newcomer.Reopened()} {
		d.Expect(append(paths, "new")...)
		d.ExpectQuiet()
		if d.Acks.LocalOnly() != 0 || d.Graph().Head() != sponsor.Graph().Head() || len(d.Peers.All()) != 2 {
			t.Errorf("%s has %d edits local-only and %d peers, or another head", d.Self().Name, d.Acks.LocalOnly(), len(d.Peers.All()))
		}
	}
	statement, perDevice := len(newcomer.Statement().Raw), replicatest.ActBytes(newcomer) / *turnover
	t.Logf("welcome %d B, statement %d B, state %d B, acts %d B for each device", welcome, statement, newcomer.StateBytes, perDevice)
	const lastRemoval = 34 * 512 // It may list that many acts.
	grown := statement > 700 || newcomer.StateBytes > 3<<10 || perDevice > 8<<10 || welcome > 16<<10+lastRemoval
	if len(sponsor.Roster().Members) < *turnover || grown {
		t.Error("something grows with the devices that have gone")
	}

	disk := new(memdisk.Tables)
	v.OK(recovery.Dump(newcomer.Disk, func(w kv.Write) error { disk.Apply(w); return nil }))
	rescued := v.Device(crypt.NewDevice(rand.Reader, "rescued"), disk)
	v.OK(rescued.LoadBackup())
	v.OK(rescued.Recover(v.Paper, rescued.Keys, crypt.Wrapped{}, false))
	rescued.Expect(paths...)
}

func TestPairingOutlastsRenewals(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	d[0].Put("first")
	for i := range *turnover {
		if d[0].TakeNewKeys(); i%20 == 0 {
			d[0].Put(fmt.Sprint("edit", i))
			replicatest.Meet(d...)
		}
	}
	checkOldVault(t, v, d[0], d[1], "first", "edit0", "edit20")
}

// The sponsor's own removal must then list every admission that an edit depends on.
func TestPairingOutlastsVisitors(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	for range *turnover {
		keys := crypt.NewDevice(rand.Reader, "visitor")
		v.OK(d[0].Admit(keys.Identity, keys.Consent(d[0].Vault().Hint(), format.Hash{1})))
		v.OK(d[0].Remove(keys.Identity.ID()))
		d[0].Step()
	}
	last, _ := d[0].Invite("last")
	replicatest.Meet(d[0], last)
	last.Put("by the last")
	replicatest.Meet(d[0], last)
	v.OK(d[0].Remove(last.ID()))
	d[0].TakeNewKeys()
	replicatest.Meet(d...)
	checkOldVault(t, v, d[0], d[1], "by the last")
}

func TestNewcomerHeedsNoDeviceWhoseRemovalItHasYetToFetch(t *testing.T) {
	v, d := replicatest.NewVault(t, 2)
	sponsor, thief := d[0], d[1]
	v.OK(sponsor.Remove(thief.ID()))
	for range 30 {
		sponsor.TakeNewKeys()
	}
	newcomer, _ := sponsor.Invite("newcomer")
	admission := sponsor.Roster().Get(thief.ID()).Admission
	sponsor.Send(newcomer, sponsor.Enclose(new(format.Letter), []*format.Revision{admission}, nil))
	strike := thief.Forge(format.Header{Kind: format.Approve, Op: &format.Op{Target: new(sponsor.ID())}})
	thief.Send(newcomer, &format.Letter{Acts: []format.Signed{strike.Raw}})
	if roster := newcomer.Roster(); roster.Get(thief.ID()) == nil || len(roster.Of(format.Approve)) > 0 || newcomer.Peer(thief) != nil {
		t.Fatal("the newcomer takes a removed device for a peer")
	}
}
