package core_test

import (
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
)

func TestAPageOfAdmissionsStoresOnlyWhatCounts(t *testing.T) {
	r, d := newRig(t, 3)
	honest := d[2].pair("honest")
	r.ok(d[0].Remove(d[1].Replica.ID()))
	thief, puppet := steal(d[1]), crypt.NewDevice(rand.Reader, "puppet")
	page := &format.Letter{Serial: 1, Acts: []format.Signed{
		thief.sign(format.Header{Kind: format.Admit, Op: &format.Op{Device: puppet.Identity, Consent: puppet.Consent(d[0].Replica.Vault().Hint(), format.Hash{})}}, nil),
		thief.sign(format.Header{Kind: format.Remove, Op: &format.Op{Cuts: []format.Cut{{Device: d[0].Replica.ID()}}}}, make([]byte, 32)),
	}}
	relay, acts := d[0].openRelays()[0], len(d[0].Replica.Roster().Acts)
	d[0].Scheduler.Receive(relay, &wire.Packet{Data: madeUp(d[1]).seal(d[0], page)})
	r.elapsed += 2 * time.Second
	page.Acts = []format.Signed{page.Acts[0], honest.Replica.Self().Admission.Raw}
	d[0].Scheduler.Receive(relay, &wire.Packet{Data: madeUp(d[1]).seal(d[0], page)})
	roster := d[0].Replica.Roster()
	if !roster.Get(honest.Replica.ID()).Paired() || !d[0].Replica.Self().Paired() || len(roster.Acts) != acts+1 {
		t.Errorf("%d acts were stored, and only the paired device's admission should be", len(roster.Acts)-acts)
	}
}

// A thief who holds back its copy's counter must not be able to follow the vault without an alarm.
func TestATwinGetsNothingUntilItHasShownItself(t *testing.T) {
	r, d := newRig(t, 1)
	copied := d[0].copy()
	d[0].put("secret")
	relay := d[0].openRelays()[0]
	d[0].Replica.Restate()
	r.elapsed += time.Second
	copied.Replica.Restate()
	thief := steal(copied)
	given := func(counter uint64) (revisions int) {
		s := copied.Replica.Statements.Draft()
		s.Counter = counter
		letter := &format.Letter{Purpose: format.Ask, Statement: format.NewStatement(copied.Replica.Vault(), s, copied.keys.Link.Sign).Raw}
		d[0].Scheduler.Receive(relay, &wire.Packet{Peer: 7, Data: thief.seal(d[0], letter)})
		for _, sent := range d[0].flush().Sends {
			if packet, ok := sent.Message.(*wire.Packet); ok && packet.Peer == 7 {
				revisions += len(thief.letterIn(packet.Data).Revisions)
			}
		}
		return revisions
	}
	if n := given(d[0].Replica.Rollback.Counter()); n != 0 || len(d[0].found(findings.Restored)) != 0 {
		t.Errorf("what may be a replay got %d revisions, or raised an alarm", n)
	}
	if n := given(1 << 20); n == 0 || len(d[0].found(findings.Restored)) == 0 {
		t.Errorf("a copy that showed itself got %d revisions, or raised no alarm", n)
	}
}

// Pages that bring nothing must not get round the limits on what strangers may cost.
func TestPagesOfKnownAdmissionsShareTheStrangersAllowance(t *testing.T) {
	r, d := newRig(t, 3)
	r.ok(d[0].Remove(d[1].Replica.ID()))
	page := func(i int) *format.Letter {
		return &format.Letter{Serial: 1, Acts: []format.Signed{d[0].Replica.Roster().Get(d[1+i%2].Replica.ID()).Admission.Raw}}
	}
	if answers := d[0].answersToStrangers(d[1], page); answers != 3 {
		t.Errorf("%d answers in three seconds", answers)
	}
}

func TestAForgedPageOfAdmissionsIsLogged(t *testing.T) {
	r, d := newRig(t, 2)
	r.ok(d[0].Remove(d[1].Replica.ID()))
	relay := d[0].openRelays()[0]
	forged := steal(d[1]).sign(format.Header{Kind: format.Approve, Op: &format.Op{Target: new(d[0].Replica.ID())}}, nil)
	d[0].Scheduler.Receive(relay, &wire.Packet{Data: madeUp(d[1]).seal(d[0], &format.Letter{Serial: 1, Acts: []format.Signed{forged}})})
	if len(d[0].flush().Rejections) == 0 {
		t.Error("nothing was logged")
	}
}
