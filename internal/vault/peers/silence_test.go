package peers

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/local"
)

func TestSilenceIsJudgedByWhenTheLastStatementArrived(t *testing.T) {
	list := NewList(&local.Store{Wall: 1e12}, nil, nil)
	for ago, want := range map[time.Duration][2]bool{
		0:                             {true, false},
		PurgePatience:                 {true, false},
		PurgePatience + time.Second:   {false, false},
		CheckpointGrace:               {false, false},
		CheckpointGrace + time.Second: {false, true},
	} {
		p := &Peer{Kept: &Kept{Arrived: 1e12 - ago.Milliseconds()}}
		if got := [2]bool{list.Speaks(p), list.IsAbsent(p)}; got != want {
			t.Errorf("after %v, speaks and is absent are %v, want %v", ago, got, want)
		}
	}
}

func TestOnlyASkewThatNoSlowLinkExplainsIsKnown(t *testing.T) {
	for skew, want := range map[time.Duration]time.Duration{SkewLimit: 0, -SkewLimit: 0, time.Hour: time.Hour, -time.Hour: -time.Hour} {
		if got := (&Kept{Skew: skew.Milliseconds()}).KnownSkew(); got != want {
			t.Errorf("a skew of %v is taken for %v", skew, got)
		}
	}
	if (&Kept{Skew: 1 << 62}).KnownSkew() <= 0 {
		t.Error("a thief's date has overflowed")
	}
}
