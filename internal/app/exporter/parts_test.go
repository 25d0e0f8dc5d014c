package exporter

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
)

func TestPartsStayWithinTheLimitAndLoseNothing(t *testing.T) {
	testrun.Long(t)
	limit := load{bytes: 2 << 20, files: 50, chunks: 50}
	var entries []keystead.Entry
	for i, text := range []string{"a", "\x00", "\xff", "&", "\n", "\\", "{", "\u2028"} {
		fields := map[string]string{"notes": strings.Repeat(text, 4000), "username": strings.Repeat(text, 4000)}
		e := keystead.Entry{Path: strings.Repeat(fmt.Sprint(i, "/"), 100) + "x", Fields: map[string]string{"password": "x"}}
		for j := range 120 {
			e.History = append(e.History, keystead.Past{Fields: fields})
			e.Files = append(e.Files, keystead.File{Name: fmt.Sprint(j), Data: make([]byte, i%2*50_000)})
		}
		entries = append(entries, e, keystead.Entry{Path: fmt.Sprint("small", i), Fields: fields})
	}
	var joined []keystead.Entry
	number := regexp.MustCompile(` \(\d+\)$`) // of a further stretch of history
	for _, part := range parts(entries, limit) {
		var asJSON bytes.Buffer
		db := database(part, randomUUID)
		asXML, err := xml.MarshalIndent(db.Content, "", "\t")
		if err != nil || JSON(&asJSON, part) != nil {
			t.Fatal(err)
		}
		size, files := len(asXML), db.Content.InnerHeader.Binaries
		for _, f := range files {
			size += len(f.Content)
		}
		if !(load{bytes: int64(max(size, asJSON.Len())), files: int64(len(files))}).within(limit) {
			t.Fatalf("a part has %d bytes of JSON, %d of KDBX, and %d files", asJSON.Len(), size, len(files))
		}
		for _, e := range part {
			if n := len(joined) - 1; n >= 0 && joined[n].Path == number.ReplaceAllString(e.Path, "") {
				joined[n].History, joined[n].Files = append(e.History, joined[n].History...), append(joined[n].Files, e.Files...)
			} else {
				joined = append(joined, e)
			}
		}
	}
	if !reflect.DeepEqual(joined, entries) {
		t.Error("the parts do not add up to the entries")
	}
}

func TestOnlyALargeVaultHasParts(t *testing.T) {
	usual := make([]keystead.Entry, 30_000)
	for i := range usual {
		usual[i] = keystead.Entry{Path: fmt.Sprint("sites/", i), Fields: map[string]string{"password": "x", "notes": strings.Repeat("n", 1000)}}
	}
	video, large := make([]byte, 100<<20), make([]keystead.Entry, 8)
	for i := range large {
		large[i].Files = []keystead.File{{Name: "video", Data: video}}
	}
	if a, b, c := len(Parts(usual)), len(Parts(large[:7])), len(Parts(large)); a != 1 || b != 1 || c != 2 {
		t.Errorf("30,000 records have %d parts, 700 MiB have %d, and 800 MiB have %d", a, b, c)
	}
}

func TestAHistoryThatFillsSeveralPartsIsImportedWhole(t *testing.T) {
	for _, path := range []string{"notes", strings.Repeat("n", records.MaxPath)} {
		long := keystead.Entry{Path: path, Fields: map[string]string{"notes": "now"}}
		for i := range 40 {
			long.History = append(long.History, keystead.Past{Fields: map[string]string{"notes": strings.Repeat(fmt.Sprint(i%2), 10_000)}})
		}
		other := keystead.Entry{Path: "notes (2)", Fields: long.Fields}
		v, _, err := keystead.Create(t.Context(), keystead.Options{Dir: t.TempDir(), StateDir: t.TempDir()}, keystead.Setup{Name: "d", Passphrase: []byte("correct horse")})
		if err != nil {
			t.Fatal(err)
		}
		all := parts([]keystead.Entry{long, other}, load{bytes: 400_000})
		for _, part := range all {
			if done, err := v.Import(part, false); err != nil || done.Added != len(part) || done.Renamed > 0 {
				t.Errorf("of a part with %d entries: %+v, %v", len(part), done, err)
			}
		}
		got, err := v.Export()
		versions := 0
		for _, e := range got {
			versions += len(e.History)
		}
		if err := errors.Join(err, v.Close()); err != nil || len(all) < 3 || versions != len(long.History) {
			t.Errorf("%d of %d versions have arrived in %d parts: %v", versions, len(long.History), len(all), err)
		}
	}
}
