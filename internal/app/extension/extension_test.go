package extension

import (
	"bytes"
	"encoding/json"
	"regexp"
	"testing"
	"testing/fstest"

	"github.com/andybalholm/brotli"

	"keystead.example/keystead/internal/app/webapp"
)

// /test/browser runs the extension in browsers.

func pack(t *testing.T, family Family) (Files, []byte) {
	var device, zipped bytes.Buffer
	if err := brotli.NewWriter(&device).Close(); err != nil {
		t.Fatal(err)
	}
	files, err := New(fstest.MapFS{webapp.PackedProgram: {Data: device.Bytes()}, webapp.Loader: {}}, family)
	if err != nil || files.Zip(&zipped) != nil {
		t.Fatal(err)
	}
	return files, zipped.Bytes()
}

func TestAPackageIsWholeAndAlwaysTheSame(t *testing.T) {
	named := regexp.MustCompile(`"(?:\./)?([\w-]+\.(?:js|css|html|svg|png|wasm))"`)
	for _, family := range []Family{Firefox, Chromium} {
		files, first := pack(t, family)
		if _, second := pack(t, family); !bytes.Equal(first, second) {
			t.Errorf("two packages for %s differ", family)
		}
		for name, contents := range files {
			for _, m := range named.FindAllSubmatch(contents, -1) {
				if _, ok := files[string(m[1])]; !ok {
					t.Errorf("%s names %s, which the package for %s lacks", name, m[1], family)
				}
			}
		}
		var manifest map[string]any
		if err := json.Unmarshal(files["manifest.json"], &manifest); err != nil || manifest["web_accessible_resources"] != nil {
			t.Errorf("a site could frame the chooser, or the manifest is bad: %v", err)
		}
	}
}

func TestItNeedsTheDevice(t *testing.T) {
	if _, err := New(fstest.MapFS{}, Firefox); err == nil {
		t.Error("it made a package with no device")
	}
}
