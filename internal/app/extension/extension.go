// Package extension packs Keystead's own browser extension: the page, and a device that runs in the background.
//
// Its folder is the page's web/, then webdevice's, and then this package's, whose files replace any of the same name.
//
//   - keeper.js holds the device, and answers only the extension's own pages, which carrier.js connects to it.
//   - site.js runs in each site's frames, with fields.js, typed.js, filling.js and sending.js. They know nothing of the vault.
//   - opener.js hears those frames, opens the chooser, and holds what has been typed but not saved.
//   - chooser.js is a window of the extension's own, which no site can read. Only a tap there fills or saves.
//
// In this folder, `tsc` checks the types of those scripts, and `biome check` their style. See journal/the-extension.md.
package extension

import (
	"archive/zip"
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/andybalholm/brotli"

	"keystead.example/keystead/internal/app/page"
	"keystead.example/keystead/internal/app/webapp"
	"keystead.example/keystead/internal/app/webdevice/scripts"
	"keystead.example/keystead/internal/release"
)

//go:embed web common.json firefox.json chromium.json
var own embed.FS

// Family is a make of browser. Firefox gets version 2 of the manifest, since under version 3 it ends an idle background page.
type Family string

// The families that have a package.
const (
	Firefox  Family = "firefox"
	Chromium Family = "chromium"
)

// policy lets it run only its own code, in no frame, and reach the vault's servers, which can be anywhere.
const policy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; connect-src 'self' https: http: wss: ws:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Files are those of a package, by name.
type Files map[string][]byte

// New puts a family's package together around what wasmbuild has made.
func New(built fs.FS, family Family) (Files, error) {
	files := Files{}
	for _, layer := range []embed.FS{page.Files, scripts.Files, own} {
		entries, _ := layer.ReadDir("web") // Embedded files cannot fail.
		for _, entry := range entries {
			files[entry.Name()], _ = layer.ReadFile("web/" + entry.Name())
		}
	}
	var failures []error
	add := func(name string) func([]byte, error) {
		return func(data []byte, err error) { files[name], failures = data, append(failures, err) }
	}
	for _, borrowed := range []string{"scan.js", "fingerprint.js", "icon.png"} {
		add(borrowed)(webapp.Files.ReadFile("web/" + borrowed))
	}
	add(webapp.Loader)(fs.ReadFile(built, webapp.Loader))
	add("device.wasm")(unpack(built))
	add("manifest.json")(manifest(family))
	return files, errors.Join(failures...)
}

func unpack(built fs.FS) ([]byte, error) {
	packed, err := fs.ReadFile(built, webapp.PackedProgram)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(brotli.NewReader(bytes.NewReader(packed)))
}

func manifest(family Family) ([]byte, error) {
	all := map[string]any{"version": release.Number, "content_security_policy": policy}
	if family == Chromium {
		all["content_security_policy"] = map[string]string{"extension_pages": policy}
	}
	for _, name := range []string{"common", string(family)} {
		part, err := own.ReadFile(name + ".json")
		if err = errors.Join(err, json.Unmarshal(part, &all)); err != nil {
			return nil, err
		}
	}
	return json.MarshalIndent(all, "", "  ")
}

// Zip writes the package. The same files and the same release of Go always give the same bytes.
func (f Files) Zip(out io.Writer) error {
	archive := zip.NewWriter(out)
	for _, name := range slices.Sorted(maps.Keys(f)) {
		w, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)})
		if err == nil {
			_, err = w.Write(f[name])
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}
