// Package replicatest runs replicas with no scheduler, for the tests of replica and of its parts.
package replicatest

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/lab/memdisk"
)

// Vault is some replicas with no scheduler, so that a test decides who hears what.
type Vault struct {
	testing.TB
	Wall  int64
	Paper *crypt.Device
	// Timeout has all devices erase as earlier releases did. Only package replica's own tests can set it.
	Timeout bool
	// AsideFrom is as in replica.Config, for the devices that start from now on.
	AsideFrom int
	// Ahead says how far some devices' clocks are from wall.
	Ahead map[*crypt.Device]time.Duration
}

type Device struct {
	*replica.Replica
	World *Vault
	Keys  *crypt.Device
	Disk  *memdisk.Tables
	// StateBytes is the size of the anti-rollback state, as last written.
	StateBytes int
	AtticFiles []txn.AtticFile
}

type unobserved struct{}

func (unobserved) Advanced() {}

func (unobserved) Wrote(*history.Node) {}

func (unobserved) Rebased() {}

func (unobserved) RosterChanged([]*replica.Peer) {}

func (unobserved) Renewed() {}

func (unobserved) Readmitted() {}

func (unobserved) RolledBack(bool) {}

func (unobserved) CopiesChanged() {}

func (unobserved) Signed(*format.SignedStatement) {}

func (unobserved) Heard(*replica.Peer, bool) {}

func (unobserved) Echoed(*replica.Peer) {}

func (unobserved) Diverged() {}

func (unobserved) Unsaved(bool) {}

func (unobserved) CheckpointDue() {}

func (v *Vault) OK(err error) {
	v.Helper()
	if err != nil {
		v.Fatal(err)
	}
}

func (v *Vault) Device(keys *crypt.Device, disk *memdisk.Tables) *Device {
	cfg := replica.Config{Disk: disk, Wall: func() int64 { v.Wall++; return v.Wall + v.Ahead[keys].Milliseconds() }, Rand: rand.Reader, Observer: unobserved{}}
	cfg.AsideFrom = v.AsideFrom
	return &Device{Replica: replica.New(cfg), World: v, Keys: keys, Disk: disk}
}

// NewVault returns n devices that agree.
func NewVault(tb testing.TB, n int) (*Vault, []*Device) {
	v := &Vault{TB: tb, Wall: 1_800_000_000_000, Paper: crypt.PaperDevice(crypt.NewSecret(rand.Reader))}
	list := serverlist.List{Serial: 1, Mailboxes: []wire.Server{{Addr: "mailbox.invalid:1", Key: wire.Key{1}}}}
	first := v.Device(crypt.NewDevice(rand.Reader, "d0"), new(memdisk.Tables))
	v.OK(first.Create(first.Keys, crypt.Wrapped{}, v.Paper.Identity, list.Marshal()))
	first.Step()
	all := []*Device{first}
	for i := 1; i < n; i++ {
		next, _ := first.Invite(fmt.Sprint("d", i))
		all = append(all, next)
		Meet(all...)
	}
	return v, all
}

func (d *Device) Step() {
	d.World.Helper()
	if d.World.Timeout {
		any(d.Replica).(interface{ EraseOnTimeout() }).EraseOnTimeout()
	}
	d.Tick() // As the scheduler does, before each step and each letter.
	for d.UpkeepDue() {
		d.Upkeep(false)
	}
	out, err := d.Commit(true)
	d.World.OK(err)
	d.Disk.Apply(out.Writes...)
	d.AtticFiles = slices.DeleteFunc(append(d.AtticFiles, out.Attic...), func(f txn.AtticFile) bool { return slices.Contains(out.Expired, f.Name) })
	d.StateBytes = out.Trace.StateBytes
}

// Reopened returns the device as a copy of its disk starts it.
func (d *Device) Reopened() *Device {
	d.World.Helper()
	c := d.World.Device(d.Keys, d.Disk.Clone())
	c.AtticFiles = slices.Clone(d.AtticFiles)
	d.World.OK(c.Load())
	c.Unlock(c.Keys.Author)
	return c
}

// Invite returns a device that has been admitted and has not synced yet, and the size of its welcome.
func (d *Device) Invite(name string) (*Device, int) {
	v := d.World
	v.Helper()
	n := v.Device(crypt.NewDevice(rand.Reader, name), new(memdisk.Tables))
	v.OK(d.Admit(n.Keys.Identity, n.Keys.Consent(d.Vault().Hint(), format.Hash{1})))
	d.Step()
	welcome, err := d.Letters.Welcome(n.Keys.Identity.ID())
	v.OK(err)
	v.OK(n.Join(n.Keys, crypt.Wrapped{}, d.Vault().Hint(), welcome))
	n.Step()
	return n, len(welcome)
}

func (d *Device) TakeNewKeys() {
	d.World.Helper()
	d.Keys = crypt.NewDevice(rand.Reader, d.Keys.Identity.Name)
	d.World.OK(d.Renew(d.Keys, crypt.Wrapped{}, false))
	d.Step()
}

// Send gives a letter to one reader, and returns what it refused.
func (d *Device) Send(to *Device, letter *format.Letter) []error {
	d.World.Helper()
	to.Tick()
	m, err := to.Envelopes.Open(d.Envelopes.Seal(letter, to.Keys.Identity.LinkDH))
	d.World.OK(err)
	if to.Vet(m, true) {
		to.Take(m)
	}
	to.Step()
	return m.Refused
}

func (d *Device) Peer(of *Device) *replica.Peer {
	if i := slices.IndexFunc(d.Peers.All(), func(p *replica.Peer) bool { return p.ID == of.ID() }); i >= 0 {
		return d.Peers.All()[i]
	}
	return nil
}

// Tell gives a peer this device's statement, and all that the peer lacks.
func (d *Device) Tell(to *Device) {
	p := d.Peer(to)
	if p == nil {
		return
	}
	d.Restate()
	d.Send(to, d.Enclose(&format.Letter{Statement: d.Statement().Raw}, d.Offers.UrgentActs([]*replica.Peer{p}), nil))
	if p.Statement == nil {
		return
	}
	page := func(letter *format.Letter, _ bool) { d.Send(to, letter) }
	d.Letters.Paginate(d.Offers.ActsFor(p), nil, -1, page)
	chunks, _ := d.Offers.CheckpointChunksFor(p)
	for chunks = slices.Concat(chunks, to.Offers.WantedChunks()); len(chunks) > 0; {
		some := letters.Page(chunks[:min(len(chunks), 64)], d.Readback.ChunkSize, format.MaxRevision)
		chunks = chunks[len(some):]
		letter := new(format.Letter)
		for _, h := range some {
			if d.Wanted.HoldsChunk(h) {
				d.Readback.EncloseChunk(letter, h)
			}
		}
		d.Send(to, letter)
	}
	d.Letters.Paginate(nil, d.Offers.RevisionsFor(p), -1, page)
}

func Meet(all ...*Device) {
	for range 3 {
		for _, from := range all {
			for _, to := range all {
				from.Tell(to)
			}
		}
	}
}

func (d *Device) Edit(change func(*records.State) (records.Draft, error)) {
	v := d.World
	v.Helper()
	state, err := d.Records()
	v.OK(err)
	d.Inform(state)
	draft, err := change(state)
	v.OK(err)
	_, err = d.Save(draft)
	v.OK(err)
	d.Step()
}

func (d *Device) Put(path string) {
	d.World.Helper()
	d.Edit(func(s *records.State) (records.Draft, error) {
		return edit.Put(s, d.World.Wall, rand.Reader, edit.Change{Path: path, Set: map[string]string{"password": path}})
	})
}

func (d *Device) Expect(paths ...string) {
	d.World.Helper()
	state, err := d.Records()
	d.World.OK(err)
	for _, path := range paths {
		if _, err := state.Get(path); err != nil {
			d.World.Errorf("%s: %v", d.Keys.Identity.Name, err)
		}
	}
}

func (d *Device) ExpectQuiet() {
	d.World.Helper()
	for _, f := range d.Findings.Newest() {
		if f.Kind.Severity() > findings.Info && !f.Resolved {
			d.World.Errorf("%s has raised %s", d.Keys.Identity.Name, f.Kind)
		}
	}
}

// Forge signs, as a thief would, a revision that follows some of the device's own. The replica knows nothing of it.
func (d *Device) Forge(h format.Header) *format.Revision {
	h.Author, h.Seq = d.ID(), history.TopOf(h.Parents, d.ID())+1
	if h.ByLinkKey() {
		return format.NewRevision(d.Vault(), h, nil, d.Keys.Link.Sign)
	}
	return format.NewRevision(d.Vault(), h, nil, d.Keys.Author.Sign)
}
