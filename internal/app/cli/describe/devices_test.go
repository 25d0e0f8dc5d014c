package describe

import (
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/prose"
)

func TestDescribeDevice(t *testing.T) {
	heard := time.Now().Add(-3 * time.Hour)
	at := prose.Stamp(heard) + " (3 hours ago)"
	for want, d := range map[string]keystead.Device{
		"never heard from, route: none":                              {Route: "none"},
		"in step as of " + at + ", route: relay":                     {Route: "relay", LastHeard: &heard, Current: true},
		"last heard " + at + ", route: mailbox":                      {Route: "mailbox", LastHeard: &heard},
		"last heard " + at + ", lacks 2 changes, route: relay":       {Route: "relay", LastHeard: &heard, Current: true, Behind: 2},
		"never heard from, route: none, its clock is 40 days behind": {Route: "none", ClockSkew: -40 * 24 * time.Hour},
	} {
		if got := Device(d); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAChangeThatIsHeardLateShowsItsSignersDateToo(t *testing.T) {
	heard := time.Date(2026, 3, 2, 12, 0, 0, 0, time.UTC)
	for ago, want := range map[time.Duration]bool{time.Second: false, time.Hour: true, -time.Hour: true} {
		row := MembershipRow(keystead.Finding{Last: heard, Dated: heard.Add(-ago)})
		if row[0] != prose.Stamp(heard) || strings.Contains(row[1], prose.Stamp(heard.Add(-ago))) != want {
			t.Errorf("signed %v earlier: %q", ago, row)
		}
	}
}
