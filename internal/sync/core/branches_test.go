package core_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
)

// state delivers a device's statement without its revisions.
func state(from, to *member) {
	sender := steal(from)
	s := steal(to).statementIn(from.envelopes()[0])
	s.Counter += 1 << 20
	to.take(sender.seal(to, &format.Letter{Statement: format.NewStatement(from.Replica.Vault(), s, from.keys.Link.Sign).Raw}))
}

func (m *member) wait(d time.Duration) {
	m.flush()
	m.rig.elapsed += d
	m.flush()
}

// tell does so, and lets a second pass.
func tell(from, to *member) {
	state(from, to)
	to.wait(time.Second)
}

func TestOwnStatementOfASecondBranchRaisesTheAlarm(t *testing.T) {
	_, d := newRig(t, 3)
	restored := d[0].copy()
	d[0].put("first")
	d[0].put("second")
	d[1].take(d[0].envelopes()...)
	restored.put("other")
	d[2].take(restored.envelopes()...)

	if tell(d[2], d[1]); len(d[1].found(findings.Equivocation)) != 0 {
		t.Fatal("one device's word raised an alarm about another")
	}
	tell(restored, d[1])
	if found := d[1].found(findings.Equivocation); len(found) != 1 || found[0].Devices[0] != d[0].Replica.ID() || found[0].Proof != nil {
		t.Fatalf("with the revisions withheld: %+v", found)
	}
	d[1].take(restored.envelopes()...)
	if _, err := format.VerifyProof(d[1].found(findings.Equivocation)[0].Proof); err != nil {
		t.Fatalf("once they have arrived: %v", err)
	}
}

func TestStatementOfASecondBranchMayComeBeforeTheFirst(t *testing.T) {
	_, d := newRig(t, 2)
	restored := d[0].copy()
	d[0].put("first")
	restored.put("other")
	tell(restored, d[1])
	d[1].take(d[0].envelopes()...)
	if d[1].wait(time.Second); len(d[1].found(findings.Equivocation)) != 1 {
		t.Fatal("no alarm")
	}
}

func TestStatementOfASecondBranchOutlastsACrash(t *testing.T) {
	_, d := newRig(t, 2)
	restored := d[0].copy()
	d[0].put("first")
	d[1].take(d[0].envelopes()...)
	restored.put("other")
	state(restored, d[1])
	restarted := d[1].copy()
	if restarted.wait(time.Second); len(restarted.found(findings.Equivocation)) != 1 {
		t.Fatal("no alarm")
	}
}

// A poorer statement waits only while a copy of its device is running, and a replay is no sign of that.
func TestReplayedLetterOfACopyDelaysNoStatement(t *testing.T) {
	for _, replayed := range []bool{false, true} {
		r, d := newRig(t, 2)
		peer, poor := steal(d[0]), steal(d[1]).statementIn(d[0].envelopes()[0])
		d[0].put("withheld")
		rich := steal(d[1]).statementIn(d[0].envelopes()[0])
		letter := func(s format.Statement, counter uint64, copied bool) []byte {
			s.Counter += counter << 20
			return peer.seal(d[1], &format.Letter{Statement: format.NewStatement(peer.Replica.Vault(), s, peer.keys.Link.Sign).Raw, Copied: copied})
		}
		old := letter(poor, 1, true)
		if d[1].take(old); replayed {
			r.elapsed += 24 * time.Hour
		}
		d[1].take(old, letter(rich, 2, false))
		r.ok(d[1].Scheduler.Unbundle(letter(poor, 3, false)))
		if heard := len(d[1].flush().Trace.Exchanges) > 0; heard != replayed {
			t.Errorf("a day later: %v; the statement was taken in: %v", replayed, heard)
		}
	}
}
