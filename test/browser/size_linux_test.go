package browser

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/andybalholm/brotli"

	"keystead.example/keystead/internal/app/webapp"
	"keystead.example/keystead/internal/app/webapp/wasmbuild"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/wasmtest"
)

// A phone reads and compiles all of the device at each start. journal/the-web-apps-speed.md says what each part costs.
const maxDeviceBytes = 43_000_000

func TestTheDeviceLinksNothingThatABrowserCannotUse(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	built := t.TempDir()
	wasmtest.WatchSources(t, wasmbuild.Program)
	must(0, wasmbuild.Into(t.Context(), built, 0))
	program := must(io.ReadAll(brotli.NewReader(bytes.NewReader(must(os.ReadFile(filepath.Join(built, webapp.PackedProgram)))))))
	if len(program) > maxDeviceBytes {
		t.Errorf("it has %d bytes", len(program))
	}
	// A program has the name of each of its functions. The first shows that they can be found.
	for i, function := range []string{
		"crypto/tls.(*Conn).clientHandshake", "crypto/tls.(*Conn).serverHandshake", "quic-go.(*Conn).run", "net/http.(*Transport).dialConn",
		"net/http.(*conn).serve", "net.(*Resolver).exchange", "go.etcd.io/bbolt.", "text/template.",
	} {
		if linked := bytes.Contains(program, []byte(function)); linked != (i == 0) {
			t.Errorf("%s is linked: %v. Guard its use with transport.HasSockets; the linker's -dumpdep says what uses it", function, linked)
		}
	}
}
