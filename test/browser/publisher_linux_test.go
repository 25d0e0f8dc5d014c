package browser

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/wasmtest"
	"keystead.example/keystead/lab/webdriver"
)

// No server of the browser's edition is left to hand on the next.
func TestABrowserAsksThePublisher(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	site := wasmtest.Serve(t)
	var later []byte
	publisher := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // As a keeper does, which takes no preflight either.
		if r.Method == http.MethodGet {
			_, _ = w.Write(later)
		} else {
			w.WriteHeader(http.StatusMethodNotAllowed)
		}
	}))
	address := publisher.Listener.Addr().String()
	gone := []wire.Server{{Addr: "ws://" + address + "/gone", Key: wire.Key{1}}}
	list := &serverlist.List{URL: "http://" + address + "/servers.json", Relays: gone, Mailboxes: gone}
	list.SetTraits(wire.Relay, gone[0].Key, serverlist.Traits{Can: []string{serverlist.Editions}})
	_, key, _ := ed25519.GenerateKey(nil)
	list.Sign(key, time.Now())
	first := list.Marshal()
	list.Sign(key, time.Now().Add(time.Minute))
	later = list.Marshal()
	publisher.Start()
	t.Cleanup(publisher.Close)

	webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) {
		tab := site.Open(kind.Start(t, wasmtest.NoProxy(t), t.TempDir()))
		tab.Run("^TestTakesTheLaterEdition$", map[string]string{"LIST": string(first), "SERIAL": strconv.FormatUint(list.Serial, 10)})
	})
}
