package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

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

func TestAShortRowLeavesATableAligned(t *testing.T) {
	var got strings.Builder
	prose.WriteTable(&got, [][]string{{"long path", "ann"}, {"note", ""}, {"a", "bob"}}, func(row []string) []string { return row })
	if want := "long path  ann\nnote\na          bob\n"; got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
}
