package peering_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/status"
)

// tellAsEarlier gives a peer this device's statement as a release of protocol 2 signed it.
func tellAsEarlier(d *replicatest.Device, to *replicatest.Device) {
	d.Restate()
	raw, vault := d.Statement().Raw, d.Vault()
	text := append([]byte{2}, raw[1:len(raw)-len(format.Signature{})]...)
	sig := d.Keys.Link.Sign(format.Sum("statement", vault[:], text))
	if refused := d.Send(to, &format.Letter{Statement: append(text, sig[:]...)}); refused != nil {
		d.World.Fatal(refused)
	}
}

func saysToUpgrade(d *replicatest.Device, peer *replicatest.Device) bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool {
		return f.Kind == findings.Outdated && !f.Resolved && f.Devices[0] == peer.ID()
	})
}

func isCurrentWith(d *replicatest.Device, peer *replicatest.Device) bool {
	return slices.ContainsFunc(d.Reporter.Status().Devices, func(s status.DeviceStatus) bool { return s.ID == peer.ID() && s.Current })
}

func TestAStatementOfAnEarlierReleaseCountsForNothing(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.Put("bank")
	laptop.Put("junk")
	laptop.Purge("junk")
	laptop.Background.WriteCheckpoint()
	laptop.Step()
	for range 3 {
		laptop.Tell(phone)
		tellAsEarlier(phone, laptop)
	}
	if laptop.Reporter.Status().LocalOnly == 0 || isCurrentWith(laptop, phone) || len(laptop.Eraser.ErasingWait().Devices) == 0 || !saysToUpgrade(laptop, phone) {
		t.Errorf("the laptop takes the phone's word: %+v", laptop.Reporter.Status())
	}
	replicatest.Meet(laptop, phone)
	if laptop.Reporter.Status().LocalOnly > 0 || !isCurrentWith(laptop, phone) || len(laptop.Eraser.ErasingWait().Devices) > 0 || saysToUpgrade(laptop, phone) {
		t.Errorf("the phone's upgrade does not end that: %+v", laptop.Reporter.Status())
	}
}

func TestAFolderThatRelease040PairedAgainIsNoWitness(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.Put("bank")
	replicatest.Meet(laptop, phone)
	tellAsEarlier(phone, laptop)
	if laptop.Removes(laptop.AdmitsAgain()); laptop.Reporter.Status().LocalOnly == 0 { // That release names no earlier device.
		t.Error("the edit is synced to a folder that is gone")
	}
}

// Release 0.4.0 ends its chain at the paper key, which proves nothing to a device that never knew the recovered folder.
func TestADeviceBehindARecoveryIsMetOnceItIsUpgraded(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	desktop, tablet := d[0], d[1]
	laptop, _ := desktop.Invite("laptop")
	replicatest.Meet(desktop, laptop)
	laptop.Recovers()
	nas, _ := laptop.Invite("nas")
	replicatest.Meet(laptop, nas)
	nas.Send(tablet, nas.Enclose(new(format.Letter), []*format.Revision{laptop.Self().Admission, nas.Self().Admission}, nil))
	if tablet.Peer(nas) != nil {
		t.Fatal("a chain that hides its past is believed")
	}
	nas.Peer(tablet).Stranger = true
	if nas.Tell(tablet); tablet.Peer(nas) == nil {
		t.Error("the NAS stays a stranger")
	}
}
