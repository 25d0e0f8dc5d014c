package browser

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/wasmtest"
	"keystead.example/keystead/lab/webdriver"
)

func TestADeviceInABrowser(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	site, bin := wasmtest.Serve(t), t.TempDir()
	must(0, rig.Build(t.Context(), "", bin, "cmd/keystead-server"))
	webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) {
		tab := site.Open(kind.Start(t, wasmtest.NoProxy(t), t.TempDir()))
		pairAndSync(t, tab, startServers(t, filepath.Join(bin, "keystead-server")))
		endInMidSave(tab)
		tab.Run("^Test(MovesAndRecovers|Mishap)", nil)
		tab.Run("^TestAttaches$", nil)
		tab.Run("^TestReadsItsAttachments$", nil)
	})
}

// startServers returns the list of a relay and a mailbox that take WebSockets, on another origin than the site's.
func startServers(t *testing.T, program string) []byte {
	dir, log := t.TempDir(), must(os.CreateTemp(t.TempDir(), "log"))
	defer log.Close()
	const advertised = "wss://example.org"
	cmd := rig.Command(t.Context(), program, "both", "--dir", dir, "--advertise", advertised+"/sync/", "--drain", "1ms",
		"--ws-listen", "127.0.0.1:0", "--trusted-proxy", "127.0.0.1", "--relay-listen", "127.0.0.1:0", "--mailbox-listen", "127.0.0.1:0")
	cmd.Stderr = log
	servers, file := rig.Background(t, cmd), ""
	webdriver.Await(t, "the servers", func() (err error) { file, err = servers.Line(); return err })
	list := must(serverlist.Parse(must(os.ReadFile(file))))
	port := "ws://" + regexp.MustCompile(`websocket=(\S+)`).FindStringSubmatch(string(must(os.ReadFile(log.Name()))))[1]
	list.Relays[0].Addr = strings.Replace(list.Relays[0].Addr, advertised, port, 1)
	list.Mailboxes[0].Addr = strings.Replace(list.Mailboxes[0].Addr, advertised, port, 1)
	return list.Marshal()
}

func pairAndSync(t *testing.T, phone wasmtest.Tab, servers []byte) {
	options := keystead.Options{Dir: t.TempDir(), StateDir: t.TempDir(), Network: keystead.Network{TCPOnly: true, NoPush: true}}
	laptop, _, err := keystead.Create(bounded(t), options, keystead.Setup{Name: "laptop", Passphrase: passphrase, Servers: servers})
	must(0, err)
	defer laptop.Close()
	must(save(laptop, beforePairing))

	// While both are online.
	laptop.Connect()
	invitation := must(laptop.Invite())
	phone.Start("^TestPairs$", map[string]string{"CODE": invitation.Code})
	if _, err := invitation.Wait(bounded(t), func(n keystead.Newcomer) bool { return n.Name == "phone" }); err != nil {
		t.Fatal(err, phone.Await(""))
	}
	awaitRecord(t, laptop, phoneLive)
	must(0, laptop.WaitSynced(bounded(t), must(save(laptop, laptopLive))))
	phone.Passes()

	// And while they never are, so that only the mailbox can carry an edit.
	must(save(laptop, laptopLeft))
	leave(t, laptop)
	laptop.Disconnect()
	phone.Run("^TestOpensAgain$", nil)
	laptop.Connect()
	awaitRecord(t, laptop, phoneLeft)
	has(t, laptop, beforePairing, phoneLive, laptopLive, laptopLeft, phoneLeft)
	if status := must(laptop.Status()); len(status.Alarms) > 0 {
		t.Fatal(status.Alarms)
	}
}

// endInMidSave ends the phone's worker while it saves, and has the next start look for each save that was confirmed.
func endInMidSave(phone wasmtest.Tab) {
	confirmed := 0
	for range 3 {
		phone.Start("^TestSavesUntilItIsEnded$", map[string]string{"CONFIRMED": strconv.Itoa(confirmed)})
		phone.Await(confirmation(confirmed + 10))
		said := phone.End()
		if !strings.Contains(said, confirmation(confirmed+10)) || strings.Contains(said, "\nexit ") {
			phone.Fatal(said)
		}
		for confirmed += 10; strings.Contains(said, confirmation(confirmed+1)); {
			confirmed++
		}
	}
	phone.Run("^TestHasWhatWasConfirmed$", map[string]string{"CONFIRMED": strconv.Itoa(confirmed)})
}
