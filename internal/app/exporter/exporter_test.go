package exporter_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/importer"
	"keystead.example/keystead/internal/testrun"
)

const secret = "Δ open sesame"

// anyEntry favours the names and values that KeePass gives a meaning to.
var anyEntry = rapid.Custom(func(t *rapid.T) keystead.Entry {
	name := rapid.SampledFrom([]string{
		"password", "username", "url", "url2", "url3", "url5", "notes", "totp", "totp2", "tags", "expires", "title",
		"Password", "Title", "URL", "otp", "KP2A_URL_1", "keystead:otp", "keystead:totp", "pin <&> 秘",
	})
	value := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{
		"", " a\r\nb\x00 ", "\xff\xfe", "GEZDGNBV", "steam://GEZDGNBV", "otpauth://totp/a?secret=GEZDGNBV", "2030-01-02T03:04:05Z",
		"a{URL}b", "{REF:P@T:a}", "otpauth://totp/#?Secret=GEZDGNBV",
	}))
	fields := rapid.MapOf(name, value)
	when := func() time.Time { return time.Unix(rapid.Int64Range(0, 4e9).Draw(t, "time"), 0).UTC() }
	segment := rapid.SampledFrom([]string{"a", "b <&>", "Recycle Bin", "Root", "秘密"})
	e := keystead.Entry{
		Path:   strings.Join(rapid.SliceOfN(segment, 1, 4).Draw(t, "path"), "/"),
		Fields: fields.Draw(t, "fields"), Created: when(), Modified: when(),
		Archived: rapid.Bool().Draw(t, "archived"), Trashed: rapid.Bool().Draw(t, "trashed"),
	}
	for i := range rapid.IntRange(0, 2).Draw(t, "files") {
		e.Files = append(e.Files, keystead.File{Name: fmt.Sprintf("f%d.bin", i), Data: rapid.SliceOf(rapid.Byte()).Draw(t, "data")})
	}
	for range rapid.IntRange(0, 2).Draw(t, "versions") {
		e.History = append(e.History, keystead.Past{Time: when(), Fields: fields.Draw(t, "past")})
	}
	return e
})

func spell(entries []keystead.Entry) []string {
	var out []string
	for _, e := range entries {
		out = append(out, fmt.Sprintf("%q %q %q %v %v %v %v %q", e.Path, e.Fields, e.Files, e.Created, e.Modified, e.Archived, e.Trashed, e.History))
	}
	slices.Sort(out)
	return out
}

func read(t *testing.T, file []byte) []keystead.Entry {
	t.Helper()
	got, err := importer.Read(file, importer.Options{Password: func() ([]byte, error) { return []byte(secret), nil }})
	if err != nil {
		t.Fatal(err)
	}
	return got.Entries
}

func same(t *testing.T, got, want []keystead.Entry) {
	t.Helper()
	g, w := spell(got), spell(want)
	if len(g) != len(w) {
		t.Fatalf("got %d entries, want %d", len(g), len(w))
	}
	for i := range w {
		if g[i] != w[i] {
			t.Fatalf("\n got %s\nwant %s", g[i], w[i])
		}
	}
}

func TestRoundTrip(t *testing.T) {
	testrun.Long(t)
	for _, count := range []int{0, 1000} {
		var entries []keystead.Entry
		for seed := range count { // in one file, since each costs a key derivation
			entries = append(entries, anyEntry.Example(seed))
		}
		var asJSON, asKDBX bytes.Buffer
		if err := exporter.JSON(&asJSON, entries); err != nil || !json.Valid(asJSON.Bytes()) {
			t.Fatalf("JSON: %v", err)
		}
		same(t, read(t, asJSON.Bytes()), entries)
		if err := exporter.KDBX(&asKDBX, entries, []byte(secret)); err != nil {
			t.Fatal(err)
		}
		same(t, read(t, asKDBX.Bytes()), entries)
	}
}

// KeePass has groups and titles, which the importer tidies, and no paths.
func TestUntidyPathsSurviveKDBX(t *testing.T) {
	at, fields := time.Unix(1e9, 0).UTC(), map[string]string{"password": "x"}
	var entries []keystead.Entry
	for i, path := range []string{"https://a.example/", "/a", " a / b ", "a/../b", ".", strings.Repeat("a", 1024)} {
		entries = append(entries, keystead.Entry{
			Path: path, Fields: fields, Created: at, Modified: at, Trashed: i%2 == 0, History: []keystead.Past{{Time: at, Fields: fields}},
		})
	}
	var out bytes.Buffer
	if err := exporter.KDBX(&out, entries, []byte(secret)); err != nil {
		t.Fatal(err)
	}
	same(t, read(t, out.Bytes()), entries)
}

func TestLossesAreNamed(t *testing.T) {
	if got := exporter.KDBXLosses([]keystead.Entry{{Path: "a", Fields: map[string]string{"password": "\x01"}}}); got != nil {
		t.Errorf("an exact export loses %q", got)
	}
	cut := []keystead.Entry{{Path: "a", History: []keystead.Past{{Fields: map[string]string{"password": "x\x00y"}}}}}
	if got := exporter.KDBXLosses(cut); len(got) != 1 || !strings.HasPrefix(got[0], `"a": a value holds a zero byte`) {
		t.Errorf("a zero byte: %q", got)
	}
	marked := []keystead.Entry{{Path: "a", Fields: map[string]string{"password": "\ufeffx"}}, {Path: "b", Fields: map[string]string{"password": "x\ufeff"}}}
	if got := exporter.KDBXLosses(marked); len(got) != 1 || !strings.HasPrefix(got[0], `"a": a value begins with a byte order mark`) {
		t.Errorf("a byte order mark: %q", got)
	}
	got := exporter.KDBXLosses([]keystead.Entry{
		{Path: "a", Fields: map[string]string{"key": "\xff"}, Archived: true},
		{Path: "b", Files: []keystead.File{{Name: "\uffff"}}, Modified: time.UnixMilli(1)},
	})
	for i, want := range []string{`"a": a value is not UTF-8`, `"b": a name holds`, "archived records (1)", "whole seconds"} {
		if len(got) != 4 || !strings.Contains(got[i], want) {
			t.Fatalf("got %q, want %q in line %d", got, want, i)
		}
	}
}

func TestWhatKeePassShowsOtherwiseIsNamed(t *testing.T) {
	got := exporter.KDBXLosses([]keystead.Entry{
		{Path: "a", Fields: map[string]string{"password": "HUSH{url}", "notes": "{harmless}", "auto-type": "{USERNAME}"}},
		{Path: "b/{S:x}"},
		{Path: "c", Fields: map[string]string{"totp": "otpauth://totp/?secret=GEZDGNBV&digits=10"}},
	})
	for i, want := range []string{`"a": KeePass takes the part of "password"`, `"b/{S:x}": KeePass takes the part of its title`, `"c": KeePassXC`} {
		if len(got) != 3 || !strings.HasPrefix(got[i], want) || strings.Contains(got[i], "HUSH") {
			t.Fatalf("got %q, want %q in line %d", got, want, i)
		}
	}
}

func TestKDBXNeedsAPassword(t *testing.T) {
	var out bytes.Buffer
	if err := exporter.KDBX(&out, nil, nil); err == nil || out.Len() > 0 {
		t.Errorf("wrote %d bytes, %v", out.Len(), err)
	}
}

// The batches join into the very text that one pass of encoding/json gives.
func TestJSONIsOneDocument(t *testing.T) {
	entries := []keystead.Entry{}
	for _, count := range []int{0, 1, 128, 129, 4096, 4097} {
		for len(entries) < count {
			n, decoy := len(entries), map[string]string{"data": "", "notes": "\n          \"data\": \""}
			entries = append(entries, keystead.Entry{
				Path: fmt.Sprint("[", n, "]"), Fields: decoy, History: []keystead.Past{{Fields: decoy}},
				Files: []keystead.File{{Name: "data", Data: fmt.Append(nil, n)}, {Data: []byte{}}}[:n%3],
			})
		}
		var got bytes.Buffer
		err := exporter.JSON(&got, entries)
		want, _ := json.MarshalIndent(exporter.Document{Format: "keystead", Version: 1, Entries: entries}, "", "  ")
		if err != nil || got.String() != string(want)+"\n" {
			t.Errorf("%d entries: %v, and %d bytes for %d", count, err, got.Len(), len(want)+1)
		}
	}
}

// A path and a name may have 1,024 bytes, which is more folders and longer names than other products' files get.
func TestTheLongestPathsAndNamesSurviveKDBX(t *testing.T) {
	at, long, spaced := time.Unix(1e9, 0).UTC(), strings.Repeat("n", 1024), " spaced "
	fields := map[string]string{long: "x", spaced: "y", strings.TrimSpace(spaced): "z"}
	var entries []keystead.Entry
	for _, path := range []string{strings.Repeat("f/", 64) + "x", strings.Repeat("f/", 65) + "x", strings.Repeat("f/", 511) + "x", strings.Repeat("/", 1024)} {
		for _, trashed := range []bool{false, true} {
			entries = append(entries, keystead.Entry{
				Path: path, Fields: fields, Created: at, Modified: at, Trashed: trashed, History: []keystead.Past{{Time: at, Fields: fields}},
				Files: []keystead.File{{Name: long, Data: []byte("1")}, {Name: "a/b", Data: []byte("2")}},
			})
		}
	}
	var out bytes.Buffer
	if err := exporter.KDBX(&out, entries, []byte(secret)); err != nil {
		t.Fatal(err)
	}
	same(t, read(t, out.Bytes()), entries)
}

// The file is what the release before wrote, with a group for each folder.
func TestADeepExportOfTheEarlierReleaseIsRead(t *testing.T) {
	file, err := os.ReadFile("testdata/deep.kdbx")
	if err != nil {
		t.Fatal(err)
	}
	got := map[string]string{}
	for _, e := range read(t, file) {
		got[e.Path] = e.Fields["password"]
	}
	if want := map[string]string{strings.Repeat("f/", 65) + "x": "deep", strings.Repeat("g/", 511) + "x": "deepest"}; !maps.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
