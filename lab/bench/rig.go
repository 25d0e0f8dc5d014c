package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/host"
	"keystead.example/keystead/lab/uplink"
	"keystead.example/keystead/lab/workload"
)

// rig is some servers and one vault's devices, each a process, and what the vault
// should hold. After its first error its methods do nothing.
type rig struct {
	settings
	ctx        context.Context
	err        error
	dir        string
	list       []byte
	servers    []*server // relays first
	devices    []*child.Process
	want       passwords
	random     *mathrand.Rand // for every choice; passwords are new in each run
	pushServer string
	ahead      time.Duration // of every process's wall clock
}

type server struct {
	*child.Process
	spec host.Spec
}

// with runs f on a fresh rig, and removes the rig.
func (s settings) with(ctx context.Context, f func(*rig)) error {
	if s.direct && !uplink.Isolated() {
		return errNotIsolated
	}
	dir, err := os.MkdirTemp(s.data, "keystead-bench")
	if err != nil {
		return err
	}
	r := &rig{settings: s, ctx: ctx, dir: dir, want: passwords{}, random: mathrand.New(mathrand.NewPCG(s.seed, 0))}
	f(r)
	for _, d := range r.devices {
		d.Kill()
	}
	for _, s := range r.servers {
		s.Kill()
	}
	return errors.Join(r.err, os.RemoveAll(dir))
}

func (r *rig) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *rig) ok() bool {
	r.fail(r.ctx.Err())
	return r.err == nil
}

func (r *rig) sleep(d time.Duration) {
	if r.ok() {
		select {
		case <-time.After(d):
		case <-r.ctx.Done():
		}
	}
}

// serve starts the servers. The first tells the given lies.
func (r *rig) serve(relays, mailboxes int, lies ...workload.Lie) {
	var list serverlist.List
	for i := 0; i < relays+mailboxes && r.ok(); i++ {
		s := &server{spec: host.Spec{Listen: "127.0.0.1:0", Dir: filepath.Join(r.dir, fmt.Sprint("server", i)), Start: time.Now()}}
		entries := &list.Relays
		if s.spec.Role = workload.Relays; i >= relays {
			s.spec.Role, entries = workload.Mailboxes, &list.Mailboxes
		}
		if i == 0 {
			s.spec.Lies = lies
		}
		p, entry, err := host.Start(s.spec)
		if r.fail(err); err == nil {
			s.Process, s.spec.Listen = p, entry.Addr
			r.servers, *entries = append(r.servers, s), append(*entries, entry)
		}
	}
	r.list = list.Marshal()
}

func deviceName(i int) string { return fmt.Sprint("device", i) }

func (r *rig) deviceDir(i int) string { return filepath.Join(r.dir, deviceName(i)) }

// spawn starts the process of device i, in place of any that it had.
func (r *rig) spawn(i int) {
	if !r.ok() {
		return
	}
	p, err := deviceRole.Start(deviceSpec{
		Dir: r.deviceDir(i), Name: deviceName(i), Servers: r.list, Profile: r.profile, Direct: r.direct,
		RoundTrip: r.roundTrip, Ahead: r.ahead, PushServers: strings.Fields(r.pushServer),
	})
	switch r.fail(err); {
	case err != nil:
	case i < len(r.devices):
		r.devices[i].Kill()
		r.devices[i] = p
	default:
		r.devices = append(r.devices, p)
	}
}

func (r *rig) send(i int, q request) {
	if r.ok() {
		r.fail(r.devices[i].Send(q))
	}
}

func (r *rig) receive(i int) (a reply) {
	if !r.ok() {
		return a
	}
	defer context.AfterFunc(r.ctx, r.devices[i].Kill)()
	if err := r.devices[i].Receive(&a); err != nil {
		r.devices[i].Kill()
		r.fail(errors.Join(err, r.devices[i].Wait()))
	} else if a.Err != "" {
		r.fail(errors.New(a.Err))
	}
	return a
}

func (r *rig) call(i int, q request) reply {
	r.send(i, q)
	return r.receive(i)
}

func (r *rig) do(i int, op string) reply { return r.call(i, request{Op: op}) }

func (r *rig) all(op string) {
	for i := range r.devices {
		r.do(i, op)
	}
}

func (a reply) took() time.Duration { return a.End.Sub(a.Start) }

func recordPath(n int) string { return fmt.Sprintf("site/%05d", n) }

// change picks new passwords for n different records.
func (r *rig) change(n int) passwords {
	changed := passwords{}
	for len(changed) < min(n, r.records) {
		changed[recordPath(r.random.IntN(r.records))] = rand.Text()
	}
	maps.Copy(r.want, changed)
	return changed
}

// found creates the vault on the first device, and fills it by the given request.
func (r *rig) found(fill request) {
	r.spawn(0)
	r.do(0, "create")
	fill.Passwords = r.change(r.records)
	r.call(0, fill)
	r.do(0, "connect")
}

// pair adds a device, and returns how long it took from the code to reading a record.
func (r *rig) pair() time.Duration {
	i := len(r.devices)
	code := r.do(0, "invite").Text
	r.send(0, request{Op: "admit"})
	r.spawn(i)
	r.do(i, "profile")
	path := recordPath(r.random.IntN(r.records))
	joined := r.call(i, request{Op: "join", Text: code, Passwords: passwords{path: r.want[path]}})
	r.call(i, request{Op: "check", Passwords: r.want})
	r.do(i, "profile")
	r.receive(0)
	return joined.took()
}

// standard sets up the usual vault: imported records on five connected devices.
func (r *rig) standard() {
	r.found(request{Op: "import"})
	for range deviceCount - 1 {
		r.pair()
	}
	r.call(0, request{Op: "put", Passwords: r.change(r.logged)})
	r.converge()
	r.sleep(r.settle)
}

// converge waits for one head, with every edit acknowledged.
func (r *rig) converge() {
	for deadline := time.Now().Add(30 * time.Second); r.ok(); r.sleep(5 * time.Millisecond) {
		heads, owed := map[string]bool{}, 0
		for i := range r.devices {
			if s := r.do(i, "status").Status; s != nil {
				heads[s.Head] = true
				if owed += s.LocalOnly + s.MissingChunks; len(s.Alarms) > 0 {
					r.fail(fmt.Errorf("%s raised an alarm: %+v", s.Device, s.Alarms))
				}
			}
		}
		if len(heads) == 1 && owed == 0 {
			return
		}
		if time.Now().After(deadline) {
			r.fail(errors.New("the devices did not reach one head in 30 s"))
		}
	}
}

// verify fails unless every device holds exactly what was saved.
func (r *rig) verify() {
	r.converge()
	for i := range r.devices {
		r.call(i, request{Op: "check", Passwords: r.want})
	}
}
