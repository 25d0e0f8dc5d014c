package browser

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math/big"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/crypto/nacl/box"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/labhook"
)

const (
	passphrase = "horse"
	patience   = 30 * time.Second
)

type set = map[string]string

// rig is a device with a real daemon, and its owner.
type rig struct {
	testing.TB
	ctx  context.Context
	cfg  daemon.Config
	log  lockedBuffer
	stop func() // the daemon
}

type lockedBuffer struct {
	sync.Mutex
	text []byte
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	b.text = append(b.text, p...)
	return len(p), nil
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for end := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			r.Fatal("timed out: " + what)
		}
	}
}

func (r *rig) options() keystead.Options {
	return keystead.Options{
		Dir: filepath.Join(r.TempDir(), "vault"), StateDir: r.TempDir(),
		Network: keystead.Network{NoDiscovery: true, NoPunching: true},
	}
}

// newDevice makes a vault whose daemon has yet to start.
func newDevice(t testing.TB) *rig {
	r := &rig{TB: t, ctx: labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true})}
	r.cfg = daemon.Config{Options: r.options(), Passphrase: func() ([]byte, error) { return []byte(passphrase), nil }}
	v, _, err := keystead.Create(r.ctx, r.cfg.Options, keystead.Setup{Name: "laptop", Passphrase: []byte(passphrase)})
	r.ok(err)
	r.ok(v.Close())
	return r
}

func newRig(t testing.TB) *rig {
	r := newDevice(t)
	r.start()
	return r
}

// start runs the daemon, unlocked.
func (r *rig) start() {
	ctx, cancel := context.WithCancel(r.ctx)
	cfg, done := r.cfg, make(chan error, 1)
	cfg.Options.Logger = slog.New(slog.NewTextHandler(&r.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	go func() { done <- daemon.Run(ctx, cfg, []byte(passphrase)) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		r.ok(<-done)
	})
	r.Cleanup(r.stop)
	r.until("the daemon starts", func() bool { return daemon.Runs(r.ctx, cfg) })
}

// pair returns another device, which afterwards syncs only by carry. The daemon must not be running.
func (r *rig) pair(name string) *keystead.Vault {
	here, there := r.cfg.Options, r.options()
	free, err := net.ListenPacket("udp", "127.0.0.1:0")
	r.ok(err)
	here.Network.Listen = free.LocalAddr().String()
	here.Network.ListenPacket = func(string, string) (net.PacketConn, error) { return free, nil }
	there.Network.Listen, there.Network.Peers = "127.0.0.1:0", []string{here.Network.Listen}
	laptop, err := keystead.Open(r.ctx, here)
	r.ok(err)
	r.ok(laptop.Unlock([]byte(passphrase)))
	invitation, err := laptop.Invite()
	r.ok(err)
	invited := make(chan error, 1)
	go func() {
		_, err := invitation.Wait(r.ctx, func(keystead.Newcomer) bool { return true })
		invited <- errors.Join(err, laptop.Close())
	}()
	phone, err := keystead.Join(r.ctx, there, keystead.Setup{Name: name, Passphrase: []byte(passphrase)}, invitation.Code, nil)
	r.ok(errors.Join(err, <-invited))
	r.Cleanup(func() { r.ok(phone.Close()) })
	r.ok(phone.Unlock([]byte(passphrase)))
	return phone
}

// carry syncs the two devices by bundles.
func (r *rig) carry(phone *keystead.Vault) {
	r.Helper()
	var bundle bytes.Buffer
	r.ok(phone.WriteBundle(&bundle, true))
	stream(r, ops.ReadBundle, ops.None{}, ops.Streams{In: &bundle})
	stream(r, ops.WriteBundle, true, ops.Streams{Out: &bundle})
	r.ok(phone.ReadBundle(&bundle))
}

func stream[In, Out any](r *rig, op ops.Op[In, Out], in In, s ops.Streams) Out {
	r.Helper()
	c := daemon.NewClient(r.cfg)
	out, err := op.Stream(r.ctx, c, in, s)
	r.ok(errors.Join(err, c.Release()))
	return out
}

// do runs an operation as the owner.
func do[In, Out any](r *rig, op ops.Op[In, Out], in In) Out {
	r.Helper()
	return stream(r, op, in, ops.Streams{})
}

func (r *rig) put(path string, fields set) {
	r.Helper()
	do(r, ops.Put, []keystead.Change{{Path: path, Set: fields}})
}

func (r *rig) unlock(autoLock time.Duration) {
	do(r, daemon.Unlock, daemon.Unlocking{Passphrase: []byte(passphrase), AutoLock: &autoLock})
}

func (r *rig) decide(allow bool) {
	var waiting []daemon.Approval
	r.until("a request waits", func() bool { waiting = do(r, daemon.Approvals, ops.None{}); return len(waiting) > 0 })
	do(r, daemon.Decide, daemon.Decision{ID: waiting[0].ID, Allow: allow})
}

// message is anything that a host sends, with its sealed part opened.
type message struct {
	Action, Error, RequestID, Success, Version string
	Hash, ID, TOTP, Password, Name, UUID       string
	ErrorCode                                  int
	Nonce, Message, PublicKey                  []byte
	Entries                                    []entry
	Groups                                     struct{ Groups []group }
	Response                                   passkeyAnswer
}

// extension speaks to a host of its own.
type extension struct {
	*rig
	in               io.WriteCloser
	replies, notices chan message
	ended            chan error
	shared           [32]byte
	key              []byte
	triggerUnlock    string
}

// connect starts a host and swaps keys with it.
func (r *rig) connect() *extension {
	cfg := r.cfg
	return r.connectTo(func(in io.Reader, out io.Writer) error { return Serve(r.ctx, cfg, "firefox", nil, in, out) })
}

func (r *rig) connectTo(serve func(io.Reader, io.Writer) error) *extension {
	hostIn, in := io.Pipe()
	out, hostOut := io.Pipe()
	x := &extension{rig: r, in: in, replies: make(chan message, 100), notices: make(chan message, 1000), ended: make(chan error, 1), key: random(32)}
	go func() { x.ended <- errors.Join(serve(hostIn, hostOut), hostOut.Close()) }()
	go func() {
		for {
			var m message
			body, err := readMessage(out)
			if err != nil {
				return
			}
			if err := json.Unmarshal(body, &m); err != nil { // as for one that is too long for a browser
				m.Error = err.Error()
			}
			if m.Action == "database-locked" || m.Action == "database-unlocked" {
				x.notices <- m
			} else {
				x.replies <- m
			}
		}
	}()
	r.Cleanup(func() { _ = in.Close() })
	x.swapKeys()
	return x
}

// approved returns an extension that the owner has let in.
func (r *rig) approved() *extension { return r.approve(r.connect()) }

func (r *rig) approve(x *extension) *extension {
	x.untilOpen()
	nonce := x.post("associate", fields{"idKey": x.key})
	r.decide(true)
	x.want(x.receive(nonce), 0)
	x.forgetNotices()
	return x
}

func random(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.Read(b)
	return b
}

// plusOne adds by other means than the host's.
func plusOne(nonce []byte) []byte {
	n := slices.Clone(nonce)
	slices.Reverse(n)
	sum := new(big.Int).Add(new(big.Int).SetBytes(n), big.NewInt(1)).FillBytes(make([]byte, len(n)+1))[1:]
	slices.Reverse(sum)
	return sum
}

func (x *extension) swapKeys() {
	public, private, err := box.GenerateKey(rand.Reader)
	x.ok(err)
	nonce := random(24)
	x.ok(writeMessage(x.in, fields{"action": "change-public-keys", "publicKey": public[:], "nonce": nonce}))
	m := x.next(x.replies)
	if m.Success != "true" || m.Version != "2.7.10" || !bytes.Equal(m.Nonce, plusOne(nonce)) {
		x.Fatalf("the swap of keys gave %+v", m)
	}
	box.Precompute(&x.shared, (*[32]byte)(m.PublicKey), private)
}

func (x *extension) next(from <-chan message) message {
	x.Helper()
	select {
	case m := <-from:
		return m
	case <-time.After(patience):
		x.Fatal("the host sent nothing")
		return message{}
	}
}

// post sends a request, and returns the nonce that its reply must have.
func (x *extension) post(action string, f fields) []byte {
	f["action"] = action
	plain, err := json.Marshal(f)
	x.ok(err)
	nonce := append([]byte{0xff, 0xff}, random(22)...) // so that adding one carries
	sealed := box.SealAfterPrecomputation(nil, plain, (*[24]byte)(nonce), &x.shared)
	x.ok(writeMessage(x.in, fields{"action": action, "nonce": nonce, "message": sealed, "requestID": "r1", "triggerUnlock": x.triggerUnlock}))
	return plusOne(nonce)
}

func (x *extension) receive(nonce []byte) message {
	x.Helper()
	m := x.next(x.replies)
	if m.ErrorCode != 0 {
		if m.Nonce != nil || m.RequestID != "r1" || m.Error == "" {
			x.Fatalf("the extension would not know this for an error: %+v", m)
		}
		return m
	}
	var inner message
	plain, opened := box.OpenAfterPrecomputation(nil, m.Message, (*[24]byte)(nonce), &x.shared)
	if !opened || json.Unmarshal(plain, &inner) != nil || !bytes.Equal(m.Nonce, nonce) || !bytes.Equal(inner.Nonce, nonce) || inner.Success != "true" || inner.Version == "" {
		x.Fatalf("the extension would not take %+v, holding %.200s", m, plain)
	}
	return inner
}

func (x *extension) ask(action string, f fields) message {
	x.Helper()
	return x.receive(x.post(action, f))
}

// want checks a reply's error code, which is zero for success.
func (x *extension) want(m message, code int) message {
	x.Helper()
	if m.ErrorCode != code {
		x.Fatalf("got error %d (%s), want %d", m.ErrorCode, m.Error, code)
	}
	return m
}

func (x *extension) lookUp(url string) message {
	x.Helper()
	return x.ask("get-logins", fields{"url": url, "keys": []fields{{"key": random(32)}, {"key": x.key}}})
}

func (x *extension) logins(url string) []entry {
	x.Helper()
	return x.want(x.lookUp(url), 0).Entries
}

func (x *extension) save(uuid, url, login, password string) message {
	x.Helper()
	return x.ask("set-login", fields{"uuid": uuid, "url": url, "login": login, "password": password})
}

func (x *extension) untilOpen() {
	x.until("the host sees the vault", func() bool { return x.ask("get-databasehash", fields{}).ErrorCode == 0 })
}

func (x *extension) forgetNotices() {
	for len(x.notices) > 0 {
		<-x.notices
	}
}

// notice waits for one, and passes over any others.
func (x *extension) notice(action string) {
	x.Helper()
	for x.next(x.notices).Action != action {
	}
}
