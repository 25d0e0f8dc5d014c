package trust_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestTheNoticeOfAPairedDeviceOutlastsOtherPairings(t *testing.T) {
	v, d := replicatest.NewVault(t, 2)
	owner, thief := d[0], d[1]
	intruder, _ := thief.Invite("intruder")
	replicatest.Meet(thief, owner)
	for range findings.MaxFindings {
		v.Wall++
		decoy, _ := thief.Invite("decoy")
		thief.Removes(decoy.ID())
	}
	replicatest.Meet(thief, owner)
	notice := findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{thief.ID(), intruder.ID()}, Detail: format.Admit.String()}
	all := owner.Findings.Newest()
	if len(all) < findings.MaxFindings || !slices.ContainsFunc(all, func(f findings.Finding) bool { return f.ID == notice.Name() }) {
		t.Errorf("of %d findings, none tells of the intruder", len(all))
	}
}
