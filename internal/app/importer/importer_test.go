package importer

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/rogpeppe/go-internal/diff"
	"github.com/rogpeppe/go-internal/txtar"

	"keystead.example/keystead/internal/vault/records"
)

var rewrite = flag.Bool("rewrite", false, "refresh what testdata expects, for review")

func password(p string) Options {
	return Options{Password: func() ([]byte, error) { return []byte(p), nil }}
}

func mustRead(t *testing.T, data []byte, o Options) Result {
	t.Helper()
	got, err := Read(data, o)
	if err != nil {
		t.Fatal(err)
	}
	return got
}

func zipped(t testing.TB, files ...txtar.File) []byte {
	var out bytes.Buffer
	z := zip.NewWriter(&out)
	for _, f := range files {
		w, err := z.Create(f.Name)
		if err == nil {
			_, err = w.Write(f.Data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := z.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

// describe spells a result for comparing and for review.
func describe(r Result, err error) []byte {
	if err != nil {
		return fmt.Appendf(nil, "error: %v\n", err)
	}
	out := bytes.NewBufferString(r.Format + "\n")
	e := json.NewEncoder(out)
	e.SetEscapeHTML(false)
	for _, entry := range r.Entries {
		_ = e.Encode(entry) // a failure shows as a missing line
	}
	for _, w := range r.Warnings {
		fmt.Fprintln(out, "warning:", w)
	}
	return out.Bytes()
}

// A fixture's last file is the expected result. If several come before it, they are zipped.
func fixtures(t testing.TB, each func(name string, a *txtar.Archive, input []byte)) {
	names, _ := filepath.Glob("testdata/*.txtar")
	if len(names) == 0 {
		t.Fatal("no fixtures")
	}
	for _, name := range names {
		a, err := txtar.ParseFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if inputs := a.Files[:len(a.Files)-1]; len(inputs) > 1 {
			each(name, a, zipped(t, inputs...))
		} else {
			each(name, a, inputs[0].Data)
		}
	}
}

func TestFixtures(t *testing.T) {
	fixtures(t, func(name string, a *txtar.Archive, input []byte) {
		got, want := describe(Read(input, password("open sesame"))), &a.Files[len(a.Files)-1].Data
		if *rewrite {
			*want = got
			if err := os.WriteFile(name, txtar.Format(a), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(got, *want) {
			t.Errorf("%s:\n%s", name, diff.Diff("want", *want, "got", got))
		}
	})
}

func TestLongValueBecomesAnAttachment(t *testing.T) {
	long := strings.Repeat("x", records.MaxValue+1)
	got := mustRead(t, []byte("name,url,username,password,note\na,,,p,"+long), Options{})
	if e := got.Entries[0]; len(e.Files) != 1 || string(e.Files[0].Data) != long || len(e.Fields) != 1 || len(got.Warnings) != 1 {
		t.Errorf("got %d files, %d fields and warnings %q", len(e.Files), len(e.Fields), got.Warnings)
	}
}

func FuzzRead(f *testing.F) {
	fixtures(f, func(_ string, a *txtar.Archive, input []byte) {
		f.Add(input)
		for _, file := range a.Files {
			f.Add(file.Data)
		}
	})
	f.Fuzz(checkRead)
}

// checkRead holds for any input.
func checkRead(t *testing.T, data []byte) {
	got, err := Read(data, Options{}) // no password, so no time goes to key derivation
	said := got.Warnings
	if err != nil {
		said = []string{err.Error()}
	}
	for _, line := range said {
		if strings.ContainsFunc(line, unicode.IsControl) {
			t.Errorf("a message is not safe to print: %q", line)
		}
	}
	if got.Format == "Keystead JSON" { // passed on as it is
		return
	}
	for _, e := range got.Entries {
		names := strings.Split(e.Path, "/")
		for name := range e.Fields {
			names = append(names, name)
		}
		for _, name := range names {
			if name == "" || len(name) > records.MaxName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
				t.Errorf("%q has the name %q", e.Path, name)
			}
		}
		if _, err := json.Marshal(e); err != nil || len(e.Path) > records.MaxPath {
			t.Errorf("%q could not be stored and exported: %v", e.Path, err)
		}
	}
}

func TestOversizedStrayFileIsNamed(t *testing.T) {
	got := mustRead(t, zipped(t,
		txtar.File{Name: "data.json", Data: []byte(`{"encrypted": false, "items": []}`)},
		txtar.File{Name: "film.mp4", Data: make([]byte, records.MaxFile+1)}), Options{})
	if len(got.Entries) != 0 || len(got.Warnings) != 1 || !strings.Contains(got.Warnings[0], "film.mp4") {
		t.Errorf("got %d entries and warnings %q", len(got.Entries), got.Warnings)
	}
}

func TestAttachmentIsNotTakenFromALongerName(t *testing.T) {
	got := mustRead(t, zipped(t,
		txtar.File{Name: "data.json", Data: []byte(`{"vaults": {"v": {"items": [
			{"data": {"metadata": {}}, "files": ["key"]}, {"data": {"metadata": {}}, "files": ["key.pub"]}]}}}`)},
		txtar.File{Name: "files/key.pub", Data: []byte("public")}), Options{})
	if len(got.Entries[0].Files) != 0 || len(got.Entries[1].Files) != 1 || len(got.Warnings) != 1 || !strings.Contains(got.Warnings[0], `"key" is missing`) {
		t.Errorf("got %+v", got)
	}
}
