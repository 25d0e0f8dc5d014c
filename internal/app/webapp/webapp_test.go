package webapp

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/andybalholm/brotli"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func siteWith(device, host string) *Site {
	var packed bytes.Buffer
	w, sum := brotli.NewWriter(&packed), sha256.Sum256([]byte(device))
	must(io.WriteString(w, device))
	must(0, w.Close())
	return must(New(fstest.MapFS{Loader: {Data: []byte("// loader")}, PackedProgram: {Data: packed.Bytes()}, ProgramSum: {Data: sum[:]}}, host))
}

func ask(s *Site, method, path string, headers ...string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	s.ServeHTTP(w, r)
	return w
}

func TestEveryFileIsServedUnderThePolicyWithTheHashThatTheWorkerLists(t *testing.T) {
	s := siteWith("device", "ab")
	listed := regexp.MustCompile(`"(\S+)": "sha256-(\S+)"`).FindAllStringSubmatch(ask(s, http.MethodGet, "/sw.js").Body.String(), -1)
	if len(listed) != len(s.files)-2 { // all but sw.js and host.json
		t.Fatalf("%d of %d files are listed", len(listed), len(s.files))
	}
	for _, entry := range listed {
		path := "/" + strings.TrimPrefix(entry[1], "./")
		plain, packed := ask(s, http.MethodGet, path), ask(s, http.MethodGet, path, "Accept-Encoding", "gzip, br")
		sum := sha256.Sum256(plain.Body.Bytes())
		if base64.StdEncoding.EncodeToString(sum[:]) != entry[2] || !bytes.Equal(must(io.ReadAll(brotli.NewReader(packed.Body))), plain.Body.Bytes()) {
			t.Errorf("%s is not what is listed", path)
		}
		policy := packed.Header().Get("Content-Security-Policy")
		if !strings.HasPrefix(policy, "default-src 'none'; script-src 'self'") || strings.Contains(policy, "wss:") != (path == "/worker.js") || packed.Header().Get("Content-Type") == "" {
			t.Errorf("%s has the headers %v", path, packed.Header())
		}
		if again := ask(s, http.MethodGet, path, "If-None-Match", plain.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%s is sent again: %d", path, again.Code)
		}
	}
	if page := ask(s, http.MethodGet, "/").Body.String(); !strings.Contains(page, pagePolicy) || !strings.Contains(page, "manifest.json") {
		t.Errorf("the page is %s", page)
	}
	if ask(s, http.MethodPost, "/").Code != http.StatusMethodNotAllowed || ask(s, http.MethodGet, "/../site.go").Code != http.StatusNotFound {
		t.Error("it serves more than its files")
	}
}

func TestTheVersionFollowsTheFilesAndNotTheHost(t *testing.T) {
	a, elsewhere, other := siteWith("device", "ab"), siteWith("device", ""), siteWith("another", "ab")
	for name, f := range a.files {
		if (f.sum == elsewhere.files[name].sum) == (name == "host.json") {
			t.Errorf("%s depends on the host, or should", name)
		}
	}
	if a.Version == other.Version || a.files["sw.js"].sum == other.files["sw.js"].sum {
		t.Error("another device has the same version")
	}
	if _, err := New(nil, ""); !errors.Is(err, ErrNotBuilt) {
		t.Error(err)
	}
}

func TestAnExportReplacesOnlyAnEarlierOne(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "app")
	for _, device := range []string{"first", "second"} {
		must(0, siteWith(device, "").Export(dir))
		zipped := must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(filepath.Join(dir, "device.wasm.gz"))))))
		if string(must(os.ReadFile(filepath.Join(dir, "device.wasm")))) != device || string(must(io.ReadAll(zipped))) != device {
			t.Errorf("the export lacks the %s device", device)
		}
	}
	if err := siteWith("third", "").Export(filepath.Dir(dir)); !errors.Is(err, ErrOtherFiles) {
		t.Error(err)
	}
}
