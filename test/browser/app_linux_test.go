package browser

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	qrcode "github.com/skip2/go-qrcode"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/webapp"
	"keystead.example/keystead/internal/app/webapp/wasmbuild"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/wasmtest"
	"keystead.example/keystead/lab/webdriver"
)

// story is an owner with a laptop, and a phone that has the web app from it.
type story struct {
	owner
	built    string
	laptop   *keystead.Vault
	options  keystead.Options
	network  *network
	site     atomic.Pointer[webapp.Site] // nil while the laptop does not serve it
	stray    atomic.Int32                // above zero while something else answers there, and counts its answers for host.json
	address  string
	tab      string
	paperKey string
}

func TestTheWebApp(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	inEachEngine(t, func(s *story) {
		for _, step := range []func(){
			s.pair, s.editOffline, s.mergeAConflict, s.lockWhenHidden, s.unlockByFingerprint, s.fillTheQuota, s.openASecondTab, s.update,
			s.outlastAFullDisk, s.outlastAStrayAnswer, s.takeOverFromAFrozenTab, s.keepAGeneratedPassword, s.coverWhenHidden, s.flagAFork, s.loseTheStorage, s.recoverFromABackup,
		} {
			step()
		}
	})
}

// inEachEngine tells a story that begins with the app open, and not yet paired.
func inEachEngine(t *testing.T, tell func(*story)) {
	built, bin := t.TempDir(), t.TempDir()
	wasmtest.WatchSources(t, wasmbuild.Program)
	must(0, wasmbuild.Into(t.Context(), built, 0))
	must(0, rig.Build(t.Context(), "", bin, "cmd/keystead-server"))
	in := func(t *testing.T, browser tabs) {
		s := &story{owner: owner{t, browser}, built: built}
		s.begin(startServers(t, filepath.Join(bin, "keystead-server")))
		tell(s)
	}
	webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) { in(t, kind.Start(t, wasmtest.NoProxy(t), t.TempDir())) })
	t.Run("webkit", func(t *testing.T) {
		if t.Parallel(); *kills > 0 || *measure { // These need its storage on disk.
			in(t, webdriver.StartPlainWebKit(t, wasmtest.NoProxy(t)))
		} else {
			in(t, webdriver.StartWebKit(t, wasmtest.NoProxy(t)))
		}
	})
}

// chromium returns nil in another engine.
func (s *story) chromium() *webdriver.Browser {
	if b, ok := s.tabs.(*webdriver.Browser); ok && b.Kind == webdriver.Chromium {
		return b
	}
	return nil
}

// network stands between the devices and the servers, and can be cut.
type network struct {
	mu  sync.Mutex
	up  context.Context
	cut context.CancelFunc
}

func (n *network) mend(t *testing.T) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.up, n.cut = context.WithCancel(t.Context())
}

// before returns an address that leads to a server's.
func (n *network) before(t *testing.T, server string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			n.mu.Lock()
			ctx, end := context.WithCancel(n.up)
			n.mu.Unlock()
			context.AfterFunc(ctx, func() { _ = near.Close() })
			far, err := new(net.Dialer).DialContext(ctx, "tcp", server)
			if err != nil {
				end()
				continue
			}
			context.AfterFunc(ctx, func() { _ = far.Close() })
			go func() { time.Sleep(*away); carry(far, near); end() }() // TCP's handshake takes a round trip.
			go func() { carry(near, far); end() }()
		}
	}()
	return listener.Addr().String()
}

func (s *story) begin(servers []byte) {
	s.network = new(network)
	s.network.mend(s.T)
	port := strings.Split(must(serverlist.Parse(servers)).Relays[0].Addr, "/")[2]
	servers = []byte(strings.ReplaceAll(string(servers), port, s.network.before(s.T, port)))

	s.options = keystead.Options{Dir: s.TempDir(), StateDir: s.TempDir(), Network: keystead.Network{TCPOnly: true, NoPush: true}}
	if *away > 0 { // Only the phone is.
		s.options.Network.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, port)
		}
	}
	var err error
	s.laptop, s.paperKey, err = keystead.Create(bounded(s.T), s.options, keystead.Setup{Name: "laptop", Passphrase: passphrase, Servers: servers})
	must(0, err)
	s.Cleanup(func() { _ = s.laptop.Close() })
	s.laptop.Connect()

	s.serve()
	var handler http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.stray.Load() > 0 {
			s.answerAstray(w, r)
		} else if site := s.site.Load(); site != nil {
			site.ServeHTTP(w, r)
		} else {
			panic(http.ErrAbortHandler)
		}
	})
	if plain, ok := s.tabs.(*webdriver.PlainWebKit); ok {
		handler = plain.Wrap(handler)
	}
	host := httptest.NewServer(handler)
	s.Cleanup(func() { host.CloseClientConnections(); host.Close() })
	s.address = strings.Replace(host.URL, "127.0.0.1", "localhost", 1) + "/" // WebAuthn takes only a name.
	s.tab = s.Open(s.address)
}

func (s *story) device(name string) keystead.Device {
	for _, d := range must(s.laptop.Status()).Devices {
		if d.Name == name {
			return d
		}
	}
	return keystead.Device{}
}

func (s *story) serve() { s.site.Store(must(webapp.New(os.DirFS(s.built), s.device("laptop").ID))) }

func (s *story) set(v *keystead.Vault, path, password string) {
	must(v.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}}))
}

func (s *story) join(name string, giveCode func(code string)) {
	s.Helper()
	invitation := must(s.laptop.Invite())
	s.click("Join my vault")
	giveCode(invitation.Code)
	s.fill("Name of this device", name, "Passphrase", string(passphrase), "Passphrase again", string(passphrase))
	s.click("Join")
	must(invitation.Wait(bounded(s.T), func(n keystead.Newcomer) bool {
		s.sees(n.Check)
		if n.Browser == nil || n.Browser.Host != "laptop" || n.Browser.Origin+"/" != s.address || (n.SameApp == nil) != (name == "phone") {
			s.Errorf("the laptop is told of %+v beside %v", n.Browser, n.SameApp)
		}
		return true
	}))
	s.sees("Records")
}

func (s *story) paste(code string) { s.fill("Code", code) }

// showToTheCamera has a canvas stand for the camera, with the code askew on a grey table.
func (s *story) showToTheCamera(code string) {
	if _, isWebKit := s.tabs.(*webdriver.WebKit); isWebKit { // It plays no video without GStreamer's plugins.
		s.paste(code)
		return
	}
	s.until(`const dots = ` + string(must(json.Marshal(must(qrcode.New(code, qrcode.Low)).Bitmap()))) + `;
		const canvas = Object.assign(document.createElement("canvas"), { width: 1280, height: 720 }), pen = canvas.getContext("2d"), side = 500 / dots.length;
		setInterval(() => {
			pen.reset(), pen.fillStyle = "#888", pen.fillRect(0, 0, 1280, 720), pen.translate(450, 70), pen.rotate(0.15);
			dots.forEach((line, y) => line.forEach((dark, x) => (pen.fillStyle = dark ? "#222" : "#ddd", pen.fillRect(x * side, y * side, side + 0.3, side + 0.3))));
		}, 200);
		navigator.mediaDevices.getUserMedia = async () => window.camera = canvas.captureStream()`)
	s.click("Scan the code")
	s.holds(fmt.Sprintf(`%s.control.value === %q && !camera.active`, element("label", "Code"), code))
}

// unlockByFingerprint uses Chromium's virtual authenticator.
func (s *story) unlockByFingerprint() {
	b := s.chromium()
	if b == nil {
		return
	}
	var added struct{ AuthenticatorID string }
	b.DevTools("WebAuthn.enable", object{}, nil)
	b.DevTools("WebAuthn.addVirtualAuthenticator", object{"options": object{
		"protocol": "ctap2", "transport": "internal", "hasResidentKey": true, "hasUserVerification": true, "isUserVerified": true, "hasPrf": true,
	}}, &added)
	s.click("Tools", "Fingerprint or face")
	s.fill("This device's passphrase", string(passphrase))
	s.click("Set it up")
	s.sees("now unlocks this device")
	s.reload()
	s.click("Use fingerprint")
	s.reads("Mail", "Mail")
	s.click("Lock")
	b.DevTools("WebAuthn.setUserVerified", object{"authenticatorId": added.AuthenticatorID, "isUserVerified": false}, nil)
	s.click("Use fingerprint")
	s.sees("did not pass")
	s.unlock()
}

func (s *story) pair() {
	s.set(s.laptop, "First Bank", "first")
	s.join("phone", s.paste)
	s.reads("First Bank", "first")
	s.save("Mail", "Mail")
	awaitRecord(s.T, s.laptop, "Mail")
	s.sees("Your edits are synced")
	s.awaitOfflineCopy()
}

func (s *story) awaitOfflineCopy() {
	if _, plain := s.tabs.(*webdriver.PlainWebKit); !plain {
		s.holds(`(await navigator.serviceWorker.getRegistration())?.active?.state === "activated"`)
	}
}

// editOffline starts the app with neither its host nor any server.
func (s *story) editOffline() {
	s.site.Store(nil)
	s.network.cut()
	s.reload()
	s.unlock()
	s.reads("Mail", "Mail")
	s.save("Offline", "Offline")
	s.save("First Bank", "from the phone")
	s.sees("edits local-only")
	s.reload()
	s.unlock()
	s.reads("Offline", "Offline")
}

func (s *story) mergeAConflict() {
	s.set(s.laptop, "First Bank", "from the laptop")
	s.network.mend(s.T)
	s.laptop.NetworkChanged()
	s.until(`dispatchEvent(new Event("online"))`)
	awaitRecord(s.T, s.laptop, "Offline")
	s.click("Review")
	s.until(`[...document.querySelectorAll(".side button")].find(e => e.textContent === "Keep this" && e.closest(".side").textContent.includes("laptop")).click()`)
	s.sees("Nothing needs you")
	s.reads("First Bank", "from the laptop")
	for events := s.laptop.Events(bounded(s.T)); len(must(s.laptop.Conflicts())) > 0; {
		if _, more := <-events; !more {
			s.Fatal("the laptop still has the conflict")
		}
	}
}

// lockWhenHidden stops the page's timers, as a phone does, by moving only its clock.
func (s *story) lockWhenHidden() {
	hideFor := func(minutes string) string {
		return s.until(`const now = Date.now, show = (hidden) => {
			Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
			document.dispatchEvent(new Event("visibilitychange"));
		};
		show(true), Date.now = () => now() + 60000 * ` + minutes + `, show(false), Date.now = now;
		return getComputedStyle(document.body).visibility`)
	}
	if hideFor("4") != "visible" {
		s.Fatal("it locks too soon")
	}
	s.reads("Mail", "Mail")
	if hideFor("5") != "hidden" {
		s.Fatal("it shows the records while it locks")
	}
	s.sees("Unlock your vault")
	s.unlock()
}

// fillTheQuota needs Chromium, whose quota can change while it runs. The store's own tests fill Firefox's.
func (s *story) fillTheQuota() {
	b, origin := s.chromium(), strings.TrimSuffix(s.address, "/")
	if b == nil {
		return
	}
	b.DevTools("Storage.overrideQuotaForOrigin", object{"origin": origin, "quotaSize": 1}, nil)
	webdriver.Until(s.T, func() error { // The browser goes by its last look at the quota for half a minute.
		if err := s.trySave("Large", rand.Text()); err == nil || !strings.Contains(err.Error(), "no more room") {
			return fmt.Errorf("a save with no room gave %w", err)
		}
		return nil
	})
	s.reads("Mail", "Mail")
	b.DevTools("Storage.overrideQuotaForOrigin", object{"origin": origin}, nil)
	webdriver.Until(s.T, func() error { return s.trySave("Roomy", "Roomy") })
	awaitRecord(s.T, s.laptop, "Roomy")
}

func (s *story) openASecondTab() {
	second := s.Open(s.address)
	s.sees("open in another tab")
	s.click("Open it")
	s.unlock()
	s.save("Second", "Second")
	s.Show(s.tab)
	s.sees("has been opened in another tab")
	s.click("Open it")
	s.unlock()
	s.reads("Second", "Second")
	s.Show(second)
	s.until(`setTimeout(() => location.href = "about:blank")`)
	s.Show(s.tab)
}

// appendToLoader serves another version of the app.
func (s *story) appendToLoader(script string) {
	next := s.TempDir()
	must(0, os.CopyFS(next, os.DirFS(s.built)))
	loader := filepath.Join(next, webapp.Loader)
	must(0, os.WriteFile(loader, append(must(os.ReadFile(loader)), script...), 0o600))
	s.built = next
	s.serve()
}

func (s *story) update() {
	s.appendToLoader(fillableDisk)
	s.until(`document.dispatchEvent(new Event("visibilitychange"))`)
	s.sees("A new version of Keystead is ready")
	s.reads("Second", "Second") // It goes on until the owner says so.
	s.leaveBy(element("button", "Restart") + ".click()")
	s.sees("updated to " + s.site.Load().Version)
	s.unlock()
	s.reads("Second", "Second")
}

// flagAFork has a copy of the laptop's folder sign another history.
func (s *story) flagAFork() {
	must(0, s.laptop.Close())
	cloned := s.options
	cloned.Dir, cloned.StateDir = s.TempDir(), s.TempDir()
	must(0, os.CopyFS(cloned.Dir, os.DirFS(s.options.Dir)))
	var both []*keystead.Vault
	for i, o := range []keystead.Options{cloned, s.options} {
		v := must(keystead.Open(bounded(s.T), o))
		must(0, v.Unlock(passphrase))
		s.set(v, []string{"One history", "Another history"}[i], "forked")
		both = append(both, v)
	}
	both[0].Connect()
	s.reads("One history", "forked")
	must(0, both[0].Close())
	s.laptop = both[1]
	s.laptop.Connect()
	s.sees("signed two different histories")
	s.reads("Another history", "forked")
}

const clearing = `for (const name of ["keystead", "keystead-state"]) await new Promise(done => indexedDB.deleteDatabase(name).onsuccess = done)`

// loseTheStorage has the browser clear the vault under the open app. All that was synced comes back with a new pairing.
func (s *story) loseTheStorage() {
	awaitRecord(s.T, s.laptop, "Second")
	webdriver.Until(s.T, func() error { return s.laptop.Backup(io.Discard) }) // Until then only the browser has the copy's edit.
	s.until(clearing)
	if s.trySave("Lost", "Lost") == nil {
		s.Fatal("a save was confirmed with no storage")
	}
	s.sees("has cleared this site's data")
	s.click("Open it")
	s.sees("This browser has lost its vault")
	s.join("phone again", s.showToTheCamera)
	for _, path := range []string{"Mail", "Offline", "Second"} {
		s.reads(path, path)
	}
}

// recoverFromABackup leaves the browser as the vault's only device.
func (s *story) recoverFromABackup() {
	var backup bytes.Buffer
	must(0, s.laptop.Backup(&backup))
	s.until(clearing)
	s.reload()
	s.click("Recover from a backup")
	s.choose("Backup", backup.Bytes())
	s.fill("Paper key", s.paperKey, "Name of this device", "last", "Passphrase", string(passphrase), "Passphrase again", string(passphrase))
	s.click("Continue")
	s.until(element("label", "This is my own backup") + ".click()")
	s.click("Use it")
	s.sees("These are removed for good")
	s.click("Sign")
	s.sees("Only browsers hold this vault")
	s.reads("Offline", "Offline")
	s.click("Tools", "Back up")
	s.sees("is saving the backup")
	s.reload() // The browser may have refused the download.
	s.unlock()
	s.sees("Only browsers hold this vault")
	s.click("Tools", "Back up", "I have the file")
	s.holds(`!document.body.innerText.includes("Only browsers hold this vault")`)
}
