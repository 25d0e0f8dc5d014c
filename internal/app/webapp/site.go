// Package webapp is the web app: the page, with a device of its own in the browser, as a folder of files that never change.
//
// The folder is page's web/, then webdevice's, and then this package's, whose files replace any of the same name.
// In this folder, `tsc` and `tsc -p tsconfig.workers.json` check the types of those scripts, and `biome check` their style.
package webapp

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/andybalholm/brotli"

	"keystead.example/keystead/internal/app/page"
	"keystead.example/keystead/internal/app/webdevice/scripts"
	"keystead.example/keystead/internal/release"
)

// Files has the app's own, in the folder web. The extension borrows some.
//
//go:embed web
var Files embed.FS

// The files that package wasmbuild makes.
const (
	// PackedProgram is the device, compressed by Brotli, and ProgramSum the SHA-256 of the device itself.
	PackedProgram = program + ".br"
	ProgramSum    = program + ".sha256"
	// Loader is Go's script that runs it.
	Loader = "wasm_exec.js"

	program = "device.wasm"
)

// ErrNotBuilt is for a program that was built without the device.
var ErrNotBuilt = errors.New("this program was built without the web app")

// file has its contents plain, and packed by Brotli.
type file struct {
	plain  func() []byte
	packed []byte
	sum    [sha256.Size]byte
}

// Site is the app's files.
type Site struct {
	// Version is the release, and the start of a hash of every file but host.json. The app shows it after an update.
	Version string
	files   map[string]file
}

// New puts the app together around what wasmbuild has made. host is the ID of the device that serves it, or empty.
func New(built fs.FS, host string) (*Site, error) {
	if built == nil {
		return nil, ErrNotBuilt
	}
	s := &Site{files: map[string]file{}}
	for _, layer := range []embed.FS{page.Files, scripts.Files, Files} {
		entries, _ := layer.ReadDir("web") // Embedded files cannot fail.
		for _, entry := range entries {
			data, _ := layer.ReadFile("web/" + entry.Name())
			s.put(entry.Name(), data)
		}
	}
	loader, loaderErr := fs.ReadFile(built, Loader)
	packed, packedErr := fs.ReadFile(built, PackedProgram)
	sum, sumErr := fs.ReadFile(built, ProgramSum)
	if err := errors.Join(loaderErr, packedErr, sumErr); err != nil || len(sum) != sha256.Size {
		return nil, errors.Join(ErrNotBuilt, err)
	}
	s.files[program] = file{sync.OnceValue(func() []byte { // It is large, and hardly any browser asks for it plain.
		plain, _ := io.ReadAll(brotli.NewReader(bytes.NewReader(packed))) // A browser checks its hash.
		return plain
	}), packed, [sha256.Size]byte(sum)}
	s.put(Loader, loader)
	s.put("index.html", bytes.Replace(s.files["index.html"].plain(), []byte("<title>"), []byte(head+"<title>"), 1))

	all := sha256.Sum256(s.listing())
	s.Version = fmt.Sprintf("%s (%x)", release.Number, all[:8])
	s.put("version.js", fmt.Appendf(nil, "export const version = %q;\n", s.Version))
	worker := s.files["sw.js"].plain()
	delete(s.files, "sw.js")
	s.put("sw.js", fmt.Appendf(nil, "const version = %q;\nconst files = %s;\n\n%s", s.Version, s.listing(), worker))
	s.put("host.json", fmt.Appendf(nil, "{\"host\": %q}\n", host))
	return s, nil
}

// head goes into the page. It repeats the policy for a web server that sends none, and starts the worker while the other scripts load.
const head = `<meta http-equiv="Content-Security-Policy" content="` + pagePolicy + `">
    <meta name="referrer" content="no-referrer">
    <script type="module" src="carrier.js"></script>
    <link rel="manifest" href="manifest.json">
    <link rel="apple-touch-icon" href="icon.png">
    `

func (s *Site) put(name string, data []byte) {
	var packed bytes.Buffer
	w := brotli.NewWriter(&packed)
	_, _ = w.Write(data) // A buffer cannot fail.
	_ = w.Close()
	s.files[name] = file{func() []byte { return data }, packed.Bytes(), sha256.Sum256(data)}
}

// listing gives each file's address and hash, as JSON.
func (s *Site) listing() []byte {
	sums := map[string]string{}
	for name, f := range s.files {
		if name == "index.html" { // Some hosts redirect that name.
			name = "./"
		}
		sums[name] = "sha256-" + base64.StdEncoding.EncodeToString(f.sum[:])
	}
	text, _ := json.MarshalIndent(sums, "", "  ") // It is only text.
	return text
}
