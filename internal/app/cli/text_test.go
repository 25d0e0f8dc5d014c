package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
	"unicode"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/prose"
)

func FuzzTextIsInert(f *testing.F) {
	for _, seed := range []string{"plain ünïcode \U0001F511", "\x1b]0;title\a", "a\u009b2Jb\u007f", "\u202egpj.exe", "\xff\xc2", "\U000e0041"} {
		f.Add(seed)
	}
	drives := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) }
	f.Fuzz(func(t *testing.T, text string) {
		if got := prose.Safe(text); strings.ContainsFunc(got, drives) || !utf8.ValidString(got) {
			t.Fatalf("safe(%q) = %q", text, got)
		}
		var a app
		var back string
		if err := a.printJSON(text); err != nil {
			t.Fatal(err)
		}
		if got := strings.TrimSuffix(a.out.String(), "\n"); strings.ContainsFunc(got, drives) {
			t.Fatalf("JSON of %q is %q", text, got)
		}
		if err := json.Unmarshal(a.out.Bytes(), &back); err != nil || utf8.ValidString(text) && back != text {
			t.Fatalf("JSON of %q came back as %q, %v", text, back, err)
		}
	})
}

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
		if got := describeDevice(d); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAChangeThatIsHeardLateShowsItsSignersDateToo(t *testing.T) {
	heard := time.Date(2026, 3, 2, 12, 0, 0, 0, time.UTC)
	for ago, want := range map[time.Duration]bool{time.Second: false, time.Hour: true, -time.Hour: true} {
		row := membershipRow(keystead.Finding{Last: heard, Dated: heard.Add(-ago)})
		if row[0] != prose.Stamp(heard) || strings.Contains(row[1], prose.Stamp(heard.Add(-ago))) != want {
			t.Errorf("signed %v earlier: %q", ago, row)
		}
	}
}

func TestAShortRowLeavesATableAligned(t *testing.T) {
	var got strings.Builder
	prose.WriteTable(&got, [][]string{{"long path", "ann"}, {"note", ""}, {"a", "bob"}}, func(row []string) []string { return row })
	if want := "long path  ann\nnote\na          bob\n"; got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
}
