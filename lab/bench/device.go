package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/slowlink"
	"keystead.example/keystead/lab/workload"
)

// patience bounds every wait of a device.
const patience = 5 * time.Minute

var (
	deviceRole = child.Role{Name: "bench-device", Run: runDevice}
	passphrase = []byte("only a benchmark")
)

// deviceSpec is a device process's first message.
type deviceSpec struct {
	Dir, Name   string
	Servers     []byte
	Profile     string // a folder, or empty
	Direct      bool
	RoundTrip   time.Duration // to every server
	Ahead       time.Duration // of the wall clock
	PushServers []string
}

// passwords maps paths to the passwords that they should have.
type passwords map[string]string

type request struct {
	Op        string
	Passwords passwords `json:",omitempty"`
	Text      string    `json:",omitempty"`
	Size      int64     `json:",omitempty"`
	Body      []byte    `json:",omitempty"`
}

// reply times are read by the device itself, from the machine's clock, so that no pipe is timed.
type reply struct {
	Start, End time.Time
	Stored     time.Time        `json:",omitzero"` // when a pushed edit was on disk
	Err        string           `json:",omitempty"`
	Text       string           `json:",omitempty"`
	Status     *keystead.Status `json:",omitempty"`
	meters
}

// meters are a device's running figures.
type meters struct {
	SocketBytes                int64 // to and from servers, TLS included
	StatementBytes, StateBytes int   // the latest sizes
}

// agent is one real device in a process of its own. It uses the library as an app would.
type agent struct {
	deviceSpec
	hooks      labhook.Hooks
	vault      *keystead.Vault
	events     <-chan keystead.Event
	invitation *keystead.Invitation
	profile    *os.File
	task       chan reply

	socketBytes, statementBytes, stateBytes atomic.Int64
}

type operation func(*agent, context.Context, request, *reply) error

var operations = map[string]operation{
	"create": (*agent).create, "open": (*agent).open, "close": (*agent).close,
	"invite": (*agent).invite, "admit": (*agent).admit, "join": (*agent).join,
	"import": (*agent).importAll, "put": (*agent).put, "await": (*agent).await,
	"resume": (*agent).resume, "attach": (*agent).attach, "digest": (*agent).digest,
	"check": (*agent).check, "status": (*agent).status, "profile": (*agent).toggleProfile,
	"subscribe": (*agent).subscribe, "put-synced": (*agent).putSynced, "receive-push": (*agent).receivePush,
	"begin-task": (*agent).beginTask, "end-task": (*agent).endTask, "relock": (*agent).relock,
	"round": (*agent).round, "purge": (*agent).purge, "confirm-removals": (*agent).confirmRemovals,
	"remove":     func(a *agent, _ context.Context, q request, _ *reply) error { return a.vault.RemoveDevice(q.Text) },
	"unlock":     func(a *agent, _ context.Context, _ request, _ *reply) error { return a.vault.Unlock(passphrase) },
	"sync":       func(a *agent, ctx context.Context, _ request, _ *reply) error { return a.vault.Sync(ctx) },
	"connect":    func(a *agent, _ context.Context, _ request, _ *reply) error { a.vault.Connect(); return nil },
	"disconnect": func(a *agent, _ context.Context, _ request, _ *reply) error { a.vault.Disconnect(); return nil },
}

func runDevice(parent *child.Pipe) error {
	a := agent{hooks: labhook.Hooks{CheapKDF: true}}
	if err := parent.Receive(&a.deviceSpec); err != nil {
		return err
	}
	a.hooks.OnCommit = func(c labhook.Commit) {
		if c.StatementBytes > 0 {
			a.statementBytes.Store(int64(c.StatementBytes))
			a.stateBytes.Store(int64(c.StateBytes))
		}
	}
	for {
		var q request
		if err := parent.Receive(&q); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(labhook.With(context.Background(), &a.hooks), patience)
		r := reply{Start: time.Now()}
		if err := operations[q.Op](&a, ctx, q, &r); err != nil {
			r.Err = fmt.Sprintf("%s on %s: %v", q.Op, a.Name, err)
		}
		r.End = time.Now()
		r.meters = meters{a.socketBytes.Load(), int(a.statementBytes.Load()), int(a.stateBytes.Load())}
		cancel()
		if err := parent.Send(r); err != nil {
			return err
		}
	}
}

// stateDir is where the keystead program looks, if XDG_STATE_HOME is dir.
func stateDir(dir string) string { return filepath.Join(dir, "keystead") }

func (a *agent) options() keystead.Options {
	return keystead.Options{
		Dir: filepath.Join(a.Dir, "vault"), StateDir: stateDir(a.Dir),
		Now:     func() time.Time { return time.Now().Add(a.Ahead) },
		Network: keystead.Network{NoDiscovery: !a.Direct, NoPunching: !a.Direct, Dial: a.dial, DialUDP: a.dialUDP, PushServers: a.PushServers},
	}
}

func (a *agent) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	c, err := transport.NetDialer().DialContext(ctx, network, addr)
	if tcp, ok := c.(*net.TCPConn); ok {
		c = meteredConn{tcp, &a.socketBytes}
	}
	if err == nil && a.RoundTrip > 0 {
		c = slowlink.New(&workload.LinkClass{RoundTrip: workload.Duration(a.RoundTrip)}).Shape(c)
	}
	return c, err
}

func (a *agent) dialUDP(ctx context.Context, network, addr string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	if c = (meter{c, &a.socketBytes}); a.RoundTrip > 0 {
		c = slowlink.New(&workload.LinkClass{RoundTrip: workload.Duration(a.RoundTrip)}).ShapeDatagrams(c)
	}
	return c, nil
}

// meteredConn keeps the methods of TCP.
type meteredConn struct {
	*net.TCPConn
	bytes *atomic.Int64
}

func (c meteredConn) Read(b []byte) (int, error)  { return meter{c.TCPConn, c.bytes}.Read(b) }
func (c meteredConn) Write(b []byte) (int, error) { return meter{c.TCPConn, c.bytes}.Write(b) }

type meter struct {
	net.Conn
	bytes *atomic.Int64
}

func (c meter) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

func (c meter) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.bytes.Add(int64(n))
	return n, err
}

func (a *agent) setup() keystead.Setup {
	return keystead.Setup{Name: a.Name, Passphrase: passphrase, Servers: a.Servers}
}

func (a *agent) adopt(v *keystead.Vault, err error) error {
	if err == nil {
		a.vault, a.events = v, v.Events(context.Background())
	}
	return err
}

func (a *agent) create(ctx context.Context, _ request, _ *reply) error {
	v, _, err := keystead.Create(ctx, a.options(), a.setup())
	return a.adopt(v, err)
}

func (a *agent) open(ctx context.Context, _ request, _ *reply) error {
	return a.adopt(keystead.Open(ctx, a.options()))
}

func (a *agent) close(context.Context, request, *reply) error { return a.vault.Close() }

func (a *agent) invite(_ context.Context, _ request, r *reply) (err error) {
	if a.invitation, err = a.vault.Invite(); err == nil {
		r.Text = a.invitation.Code
	}
	return err
}

func (a *agent) admit(ctx context.Context, _ request, _ *reply) error {
	_, err := a.invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
	return err
}

// join ends when the given records can be read.
func (a *agent) join(ctx context.Context, q request, r *reply) error {
	if err := a.adopt(keystead.Join(ctx, a.options(), a.setup(), q.Text, nil)); err != nil {
		return err
	}
	return a.await(ctx, q, r)
}

// login gives a record about the 400 bytes of a real one.
func login(path, password string) map[string]string {
	noise := sha256.Sum256([]byte(path))
	return map[string]string{
		"password": password, "username": fmt.Sprintf("%x@example.org", noise[:6]),
		"url": fmt.Sprintf("https://%x.example.com/login", noise[6:14]), "notes": fmt.Sprintf("%x %x", noise, noise),
	}
}

func (a *agent) importAll(_ context.Context, q request, _ *reply) error {
	var entries []keystead.Entry
	for path, password := range q.Passwords {
		entries = append(entries, keystead.Entry{Path: path, Fields: login(path, password)})
	}
	_, err := a.vault.Import(entries, false)
	return err
}

// put saves each password as an edit of its own. With Text set, it saves whole logins.
func (a *agent) put(_ context.Context, q request, _ *reply) error {
	for path, password := range q.Passwords {
		set := map[string]string{"password": password}
		if q.Text != "" {
			set = login(path, password)
		}
		if _, err := a.vault.Put(keystead.Change{Path: path, Set: set}); err != nil {
			return err
		}
	}
	return nil
}

// until looks again after each event of a kind.
func (a *agent) until(ctx context.Context, kind keystead.EventKind, holds func() (bool, error)) error {
	for {
		if ok, err := holds(); ok || err != nil {
			return err
		}
		for seen := false; !seen; {
			select {
			case e, open := <-a.events:
				seen = e.Kind == kind || !open
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// await ends when the records can be read, which the library allows only once they
// are verified and on disk. With Text set, it goes online first.
func (a *agent) await(ctx context.Context, q request, _ *reply) error {
	if q.Op == "await" && q.Text != "" {
		a.vault.Connect()
	}
	for path, password := range q.Passwords {
		err := a.until(ctx, keystead.Changed, func() (bool, error) {
			r, err := a.vault.Get(path)
			if errors.Is(err, keystead.ErrNotFound) {
				return false, nil
			}
			return r.Fields["password"] == password, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// resume starts the device as an app would, and ends when the records can be read.
func (a *agent) resume(ctx context.Context, q request, r *reply) error {
	if err := a.open(ctx, q, r); err != nil {
		return err
	}
	a.vault.Connect()
	if err := a.vault.Unlock(passphrase); err != nil {
		return err
	}
	return a.await(ctx, q, r)
}

// attach adds random bytes to the first record, and returns their hash.
func (a *agent) attach(_ context.Context, q request, r *reply) error {
	sum, noise := sha256.New(), rand.NewChaCha8(sha256.Sum256([]byte(q.Text)))
	_, err := a.vault.Attach(recordPath(0), q.Text, io.TeeReader(io.LimitReader(noise, q.Size), sum))
	r.Text = fmt.Sprintf("%x", sum.Sum(nil))
	return err
}

func (a *agent) digest(_ context.Context, q request, r *reply) error {
	sum := sha256.New()
	err := a.vault.ReadAttachment(recordPath(0), q.Text, sum)
	r.Text = fmt.Sprintf("%x", sum.Sum(nil))
	return err
}

// check fails unless the vault holds exactly these passwords.
func (a *agent) check(_ context.Context, q request, _ *reply) error {
	all, err := a.vault.List(true)
	if err != nil {
		return err
	}
	if len(all) != len(q.Passwords) {
		return fmt.Errorf("%d records, want %d", len(all), len(q.Passwords))
	}
	for path, password := range q.Passwords {
		r, err := a.vault.Get(path)
		if err != nil {
			return err
		}
		if r.Fields["password"] != password || len(r.Conflicts) > 0 {
			return fmt.Errorf("%s has a wrong password, or a conflict", path)
		}
	}
	return nil
}

func (a *agent) status(_ context.Context, _ request, r *reply) error {
	s, err := a.vault.Status()
	r.Status = &s
	return err
}

// toggleProfile starts or ends a CPU profile.
func (a *agent) toggleProfile(context.Context, request, *reply) (err error) {
	switch {
	case a.Profile == "":
		return nil
	case a.profile != nil:
		pprof.StopCPUProfile()
		err, a.profile = a.profile.Close(), nil
		return err
	}
	if a.profile, err = os.CreateTemp(a.Profile, a.Name+"-*.pprof"); err != nil {
		return err
	}
	return pprof.StartCPUProfile(a.profile)
}
