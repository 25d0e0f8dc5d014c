package replica_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/reports/findings"
	"keystead.example/keystead/internal/vault/reports/status"
)

// tellAsEarlier gives a peer this device's statement as a release of protocol 2 signed it.
func (d *device) tellAsEarlier(to *device) {
	d.Restate()
	raw, vault := d.Statement().Raw, d.Vault()
	text := append([]byte{2}, raw[1:len(raw)-len(format.Signature{})]...)
	sig := d.keys.Link.Sign(format.Sum("statement", vault[:], text))
	if refused := d.send(to, &format.Letter{Statement: append(text, sig[:]...)}); refused != nil {
		d.vault.Fatal(refused)
	}
}

func (d *device) saysToUpgrade(peer *device) bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool {
		return f.Kind == findings.Outdated && !f.Resolved && f.Devices[0] == peer.ID()
	})
}

func (d *device) isCurrentWith(peer *device) bool {
	return slices.ContainsFunc(d.Reporter.Status().Devices, func(s status.DeviceStatus) bool { return s.ID == peer.ID() && s.Current })
}

func TestAStatementOfAnEarlierReleaseCountsForNothing(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.put("bank")
	laptop.put("junk")
	laptop.purge("junk")
	laptop.Aside.WriteCheckpoint()
	laptop.commit()
	for range 3 {
		laptop.tell(phone)
		phone.tellAsEarlier(laptop)
	}
	if laptop.Reporter.Status().LocalOnly == 0 || laptop.isCurrentWith(phone) || len(laptop.Eraser.ErasingWait().Devices) == 0 || !laptop.saysToUpgrade(phone) {
		t.Errorf("the laptop takes the phone's word: %+v", laptop.Reporter.Status())
	}
	meet(laptop, phone)
	if laptop.Reporter.Status().LocalOnly > 0 || !laptop.isCurrentWith(phone) || len(laptop.Eraser.ErasingWait().Devices) > 0 || laptop.saysToUpgrade(phone) {
		t.Errorf("the phone's upgrade does not end that: %+v", laptop.Reporter.Status())
	}
}

func TestAFolderThatTheFourthReleasePairedAgainIsNoWitness(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.put("bank")
	meet(laptop, phone)
	phone.tellAsEarlier(laptop)
	if laptop.removes(laptop.admitsAgain()); laptop.Reporter.Status().LocalOnly == 0 { // That release names no earlier device.
		t.Error("the edit is synced to a folder that is gone")
	}
}

// The fourth release ends its chain at the paper key, which proves nothing to a device that never knew the recovered folder.
func TestADeviceBehindARecoveryIsMetOnceItIsUpgraded(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	desktop, tablet := d[0], d[1]
	laptop, _ := desktop.welcome("laptop")
	meet(desktop, laptop)
	laptop.recover()
	nas, _ := laptop.welcome("nas")
	meet(laptop, nas)
	nas.send(tablet, nas.Enclose(new(format.Letter), []*format.Revision{laptop.Self().Admission, nas.Self().Admission}, nil))
	if tablet.peer(nas) != nil {
		t.Fatal("a chain that hides its past is believed")
	}
	nas.peer(tablet).Stranger = true
	if nas.tell(tablet); tablet.peer(nas) == nil {
		t.Error("the NAS stays a stranger")
	}
}
