package kdbx

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func stringXML(key, value string) string {
	return "<String><Key>" + key + "</Key><Value>" + value + "</Value></String>"
}

func TestPlaceholdersShowAsInKeePassXC(t *testing.T) {
	cases := []struct{ written, shown string }{
		{"a{USERNAME}b{title}", "aannbshop"},
		{"{S:pin}", "007"},
		{"{URL}", "https://ann.Example:8443/a?b"},
		{"{URL:SCM} {URL:HOST} {URL:PORT} {URL:PATH}", "https ann.example 8443 /a"},
		{"{REF:P@I:01010101010101010101010101010101}!", "hush!"},
		{"{REF:A@T:shop}", "https://ann.Example:8443/a?b"},
		{"{REF:U@O:007}{REF:T@P:hush}", "annshop"},
		{"{REF:I@U:ann}", "01010101010101010101010101010101"},
		{"{unknown} {} }{ {TAB}", "{unknown} {} }{ {TAB}"},
	}
	r := usual()
	r.entry = stringXML("UserName", "ann") + stringXML("URL", "https://{USERNAME}.Example:8443/a?b") + stringXML("pin", "007")
	args, want := []string{"show", "-q", "db", "shop"}, ""
	for i, c := range cases {
		r.entry += stringXML(fmt.Sprint("case", i), c.written)
		args, want = append(args, "-a", fmt.Sprint("case", i)), want+c.shown+"\n"
	}
	db := must(open(r.write(), testPassword, nil))
	for _, c := range cases {
		if got, ok := db.Expander().Expand(&db.Roots[0].Entries[0], c.written); !ok || got != c.shown || HasPlaceholder(got) {
			t.Errorf("%s: got %q, %v", c.written, got, ok)
		}
	}
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "db"), r.write(), 0o600))
	if got := keePassXC(t, dir, testPassword+"\n", args...); got != want {
		t.Errorf("KeePassXC shows\n%swant\n%s", got, want)
	}
}

func TestPlaceholdersWithoutAFixedValueFail(t *testing.T) {
	e := &Entry{Strings: []Pair{{Key: "circle", Value: "{S:circle}"}, {Key: "0", Value: "x"}}}
	for i := range 9 { // a billion bytes, if it were followed
		e.Strings = append(e.Strings, Pair{Key: fmt.Sprint(i + 1), Value: strings.Repeat(fmt.Sprintf("{S:%d}", i), 10)})
	}
	for _, written := range []string{
		"{S:circle}", "{S:9}", "{S:none}", "{REF:P@T:none}", "{REF:}", "{TOTP}", "{DT_YEAR}", "{T-CONV:/{TITLE}/Upper/}", "{URL:PORT}",
	} {
		var x Expander
		if got, ok := x.Expand(e, written); ok || !HasPlaceholder(written) || x.Work > 2*maxWork {
			t.Errorf("%s: got %.20q, %v, after %d", written, got, ok, x.Work)
		}
	}
}
