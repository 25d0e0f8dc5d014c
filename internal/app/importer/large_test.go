package importer

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/testrun"
)

// largeExports returns one vault in each format. Its text has all that could pass for an attachment.
func largeExports(t testing.TB) map[string][]byte {
	at := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	fields := map[string]string{"data": "AAAA", "notes": `"data": "\" [{\`, "raw": "\xff"}
	entries := []keystead.Entry{
		{Path: "b/scans", Fields: fields, Created: at, Modified: at, History: []keystead.Past{{Time: at.Add(-time.Hour), Fields: map[string]string{"data": "BBBB"}}},
			Files: []keystead.File{{Name: "data", Data: bytes.Repeat([]byte("scan"), 700_000)}, {Name: "empty", Data: []byte{}}}},
		{Path: "a", Fields: map[string]string{"password": "p"}, Created: at, Modified: at, Files: []keystead.File{{Name: "x", Data: []byte("x")}, {Name: "y", Data: []byte("x")}}},
	}
	var asJSON, asKDBX bytes.Buffer
	if err := errors.Join(exporter.JSON(&asJSON, entries), exporter.KDBX(&asKDBX, entries, []byte("pw"))); err != nil {
		t.Fatal(err)
	}
	return map[string][]byte{"json": asJSON.Bytes(), "kdbx": asKDBX.Bytes()}
}

// readAsLarge reads a file as if it were over MaxFile, and puts its attachments back.
func readAsLarge(t *testing.T, data []byte, o Options) (Result, error) {
	result, err := ReadFrom(bytes.NewReader(data), MaxFile+1, o)
	if err != nil {
		return result, err
	}
	defer result.Stash.Close()
	sums, contents := result.Stash.Files(result.Entries)
	for _, e := range result.Entries {
		for i, f := range e.Files {
			whole := make([]byte, sums[0].Size)
			if _, err := io.ReadFull(contents, whole); err != nil || sha256.Sum256(whole) != sums[0].SHA256 || len(f.Data) != sha256.Size {
				t.Fatalf("%q: %v, with %d bytes in memory", f.Name, err, len(f.Data))
			}
			e.Files[i].Data, sums = whole, sums[1:]
		}
	}
	result.Stash = nil
	return result, nil
}

func TestAnExportOverTheLimitIsReadAsAStream(t *testing.T) {
	testrun.Long(t)
	for name, data := range largeExports(t) {
		got, err := readAsLarge(t, data, password("pw"))
		if err != nil || !reflect.DeepEqual(got, mustRead(t, data, password("pw"))) {
			t.Errorf("%s is read otherwise: %v", name, err)
		}
		for _, size := range []int{len(data) / 2, len(data) - 40, len(data) - 3} {
			_, small := Read(data[:size], password("pw"))
			if _, err := readAsLarge(t, data[:size], password("pw")); (err == nil) != (small == nil) || err == nil && size < len(data)-3 {
				t.Errorf("%s, cut after %d bytes: %v, and read whole: %v", name, size, err, small)
			}
		}
		if name == "kdbx" {
			if _, err := readAsLarge(t, data, password("other")); !errors.Is(err, ErrWrongPassword) {
				t.Errorf("with another password: %v", err)
			}
			data[len(data)-100] ^= 1
			if _, err := readAsLarge(t, data, password("pw")); err == nil {
				t.Error("a changed bit goes unnoticed")
			}
		}
	}
}

func TestOtherLargeFilesAreStillNotRead(t *testing.T) {
	for start, size := range map[string]int64{zipMagic: MaxFile + 1, "<KeePassFile>": MaxFile + 1, `{"format":"keystead"`: maxStream + 1} {
		rest := &endless{}
		if _, err := ReadFrom(io.MultiReader(strings.NewReader(start), rest), size, Options{}); !errors.Is(err, errTooBig) || rest.read > 1<<20 {
			t.Errorf("%q: %v, after %d bytes", start, err, rest.read)
		}
	}
}

// Setting attachments aside must not make JSON of what is not, nor spoil what is.
func FuzzWithoutData(f *testing.F) {
	f.Add([]byte(`{"entries":[{"files":[{"name":"data","data":"eA\u003d="}],"fields":{"data":"\\"}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		stash, err := newStash()
		if err != nil {
			t.Fatal(err)
		}
		defer stash.Close()
		text, err := withoutData(bufio.NewReaderSize(bytes.NewReader(data), 16), stash)
		if err == nil && (json.Valid(text) != json.Valid(data) || len(stash.files) == 0 && !bytes.Equal(text, data)) {
			t.Fatalf("%q became %q", data, text)
		}
	})
}
