package core_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/findings"
)

// A longer branch only seems to be ahead, so the statement that showed it must not be forgotten for the next.
func TestSecondBranchRaisesTheAlarmThoughItGrowsMeanwhile(t *testing.T) {
	_, d := newRig(t, 2)
	restored := d[0].copy()
	d[0].put("first")
	d[1].take(d[0].envelopes()...)
	restored.put("other")
	state(restored, d[1])
	restored.put("longer")
	state(restored, d[1])
	if d[1].wait(time.Second); len(d[1].found(findings.Equivocation)) != 1 {
		t.Fatal("no alarm")
	}
	tell(restored, d[1])
	if count := d[1].found(findings.Equivocation)[0].Count; count != 1 {
		t.Errorf("one statement raised the alarm %d times", count)
	}
}
