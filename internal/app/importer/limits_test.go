package importer

import (
	"archive/zip"
	"bytes"
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	kp "github.com/tobischo/gokeepasslib/v3"

	"keystead.example/keystead/internal/app/kdbx"
)

// claiming returns an archive whose only file holds "{}" and declares size bytes.
func claiming(t *testing.T, size uint64) string {
	var out bytes.Buffer
	z := zip.NewWriter(&out)
	w, err := z.CreateRaw(&zip.FileHeader{Name: "data.json", CompressedSize64: 2, UncompressedSize64: size})
	if err == nil {
		_, err = w.Write([]byte("{}"))
	}
	if err := errors.Join(err, z.Close()); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestBadInputIsRefusedBeforeAnyPrompt(t *testing.T) {
	const header = "name,url,username,password\n"
	bitwarden := func(kdf string) string { return `{"encrypted":true,"passwordProtected":true,` + kdf + `}` }
	groups := func(n int) string {
		return "<KeePassFile><Root>" + strings.Repeat("<Group>", n) + strings.Repeat("</Group>", n) + "</Root></KeePassFile>"
	}
	// The rounds are a little-endian 6,000 in the header, after their ID and length.
	slow := strings.Replace(string(database(t, kp.WithDatabaseKDBXVersion3(), unchanged)), "\x06\x08\x00\x70\x17\x00\x00\x00", "\x06\x08\x00\x70\x17\x00\x00\x01", 1)
	for _, c := range []struct{ input, want string }{
		{" \n", "empty"},
		{"HUSH,b\n1,2\n", "no header row"},
		{header + "a,,,HUSH\xe9\n", `line 2 is not UTF-8`},
		{header + "\"a\nb\",,,\"HUSH\n", "line 3: a quoted value never ends"},
		{header + "a,,,\"HUSH\"x\n", "line 2: text follows a closing quote"},
		{header + strings.Repeat(",", maxColumns), "line 2 has more than"},
		{"url,password,extra,grouping\n,,," + strings.Repeat(`a\`, 100), "nested more than 64"},
		{"{\"items\":[\nHUSH]}", "line 2: the JSON is damaged"},
		{`{"items":` + strings.Repeat("[", 1e6), "nested too deep"},
		{`{"encrypted":false,"items":["HUSH"]}`, "not a list of objects"},
		{`{"encrypted":false,"items":[{"type":2,"name":"","k":[1` + strings.Repeat(",1", maxFields) + `]}]}`, "100,000 fields"},
		{`{"encrypted":true,"items":[]}`, "account restricted"},
		{bitwarden(`"kdfType":0,"kdfIterations":1e3`), "out of range"},
		{bitwarden(`"kdfType":0,"kdfIterations":4000000000`), "out of range"},
		{bitwarden(`"kdfType":1,"kdfIterations":3,"kdfMemory":65536,"kdfParallelism":4`), "out of range"},
		{bitwarden(`"kdfType":1,"kdfIterations":9999,"kdfMemory":64,"kdfParallelism":4`), "out of range"},
		{bitwarden(`"kdfType":1,"kdfIterations":3,"kdfMemory":64,"kdfParallelism":256`), "out of range"},
		{slow, "out of range"},
		{`{"format":"keystead","version":2}`, "upgrade Keystead"},
		{`{"format":"keystead","version":1,"entries":[{"colour":"HUSH"}]}`, "unknown field"},
		{`{"format":"keystead","version":1,"entries":[{"created":"HUSH"}]}`, `line 1: "created" is not a time`},
		{`{"format":"keystead","version":1,"raw":[{"entry":3}]}`, "matches no field"},
		{groups(maxDepth + 2), "nested more than 64"},
		{groups(20000), "nested more than 64"},
		{claiming(t, MaxFile+1), "more than the 1 GiB"},
		{claiming(t, 1), "damaged"},
		{"PK\x03\x04HUSH", "cut short"},
		{"-----BEGIN PGP MESSAGE-----", "PGP"},
		{kdbx.Magic + "\x65\xfb\x4b\xb5", "KeePass 1"},
	} {
		_, err := Read([]byte(c.input), Options{Password: func() ([]byte, error) { return nil, errors.New("prompted") }})
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "HUSH") {
			t.Errorf("%.70q: got %v, want %q", c.input, err, c.want)
		}
	}
}

// Each old password repeats the other fields, so a small file could ask for any amount.
func TestHistoryCannotMultiplyAFile(t *testing.T) {
	file := `{"encrypted":false,"items":[{"type":2,"name":"","notes":"` + strings.Repeat("x", 200_000) + `","passwordHistory":[{}` + strings.Repeat(",{}", 10_000) + `]}]}`
	if _, err := Read([]byte(file), Options{}); !errors.Is(err, errTooBig) {
		t.Errorf("got %v", err)
	}
}

func TestEveryDoubtfulRecordIsNamed(t *testing.T) {
	const rows = 5000
	got := mustRead(t, []byte("name,url,username,password\n"+strings.Repeat("a,,,#NAME?\n", rows-1)+"last,,,#NAME?\n"), Options{})
	if len(got.Warnings) != rows || !strings.Contains(got.Warnings[rows-1], `"last"`) {
		t.Errorf("got %d warnings", len(got.Warnings))
	}
}

func TestWarningsAreBounded(t *testing.T) {
	r := &reader{room: 1 << 20, left: map[string]int{}}
	row := "a,,,p" + strings.Repeat(",#NAME?", 10_000) + "\n"
	if err := r.file([]byte("name,url,username,password\n" + row + row)); !errors.Is(err, errTooBig) || len(r.Warnings) > 2000 {
		t.Errorf("got %d warnings and %v", len(r.Warnings), err)
	}
}

func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestSmallValuesAreRefusedBeforeTheyAreBuilt(t *testing.T) {
	for _, file := range []string{
		`{"encrypted":false,"items":[` + strings.Repeat(`{"a":1},`, 3<<20) + `{}]}`,
		`{"format":"keystead","version":1,"entries":[` + strings.Repeat(`null,`, 9<<20) + `{}]}`,
	} {
		var err error
		if used := allocated(func() { _, err = Read([]byte(file), Options{}) }); !errors.Is(err, errTooBig) || used > 8*uint64(len(file)) {
			t.Errorf("%.30s: %v, after %d MiB", file, err, used>>20)
		}
	}
}

// A row may cost as much as it is long, and not as much as the header is.
func TestALongHeaderIsReadOnce(t *testing.T) {
	for _, padding := range []string{" ", "!"} {
		file := "password,username," + strings.Repeat(padding, 8<<20) + "extra\n" + strings.Repeat("p,ann,\n", 50_000)
		done := make(chan error, 1)
		go func() {
			_, err := Read([]byte(file), Options{})
			done <- err
		}()
		select {
		case err := <-done:
			if err != nil {
				t.Error(err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("a header padded with %q is read for every row", padding)
		}
	}
}
