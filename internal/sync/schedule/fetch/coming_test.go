package fetch

import (
	"testing"

	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

func TestAnEditIsComingOnlyWhileNothingHasFailedToBringIt(t *testing.T) {
	fallSilent := func(b behind) { b.clock.Now += tuning.LiveFor + 1 }
	for _, c := range []struct {
		name   string
		then   func(behind)
		coming bool
	}{
		{"it was just announced", func(behind) {}, true},
		{"its author has fallen silent", fallSilent, false},
		{"its author is away", func(b behind) { b.author.Presence = peer.Away }, false},
		{"a path has failed, and another is being tried", func(b behind) { b.FailSource(b.author.Source(b.direct, false)); b.asks() }, false},
		{"a long transfer goes on", func(b behind) { b.succeed(b.author.Source(b.direct, false), link.PageLane); fallSilent(b) }, true},
	} {
		b := newBehind(t)
		b.asks()
		if c.then(b); b.Brings(b.author) != c.coming {
			t.Errorf("%s: coming is not %v", c.name, c.coming)
		}
	}
}
