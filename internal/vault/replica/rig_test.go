package replica_test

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
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/reports/findings"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/lab/memdisk"
)

// vault is some replicas with no scheduler, so that a test decides who hears what.
type vault struct {
	testing.TB
	wall  int64
	paper *crypt.Device
	// timeout has all devices erase as earlier releases did.
	timeout bool
	// ahead says how far some devices' clocks are from wall.
	ahead map[*crypt.Device]time.Duration
}

type device struct {
	*replica.Replica
	vault *vault
	keys  *crypt.Device
	disk  *memdisk.Tables
	// stateBytes is the size of the anti-rollback state, as last written.
	stateBytes int
	attic      []txn.AtticFile
}

type unobserved struct{}

func (unobserved) Advanced()                      {}
func (unobserved) Wrote(*history.Node)            {}
func (unobserved) Rebased()                       {}
func (unobserved) RosterChanged([]*replica.Peer)  {}
func (unobserved) Renewed()                       {}
func (unobserved) Readmitted()                    {}
func (unobserved) RolledBack(bool)                {}
func (unobserved) Signed(*format.SignedStatement) {}
func (unobserved) Heard(*replica.Peer, bool)      {}
func (unobserved) Echoed(*replica.Peer)           {}
func (unobserved) Diverged()                      {}
func (unobserved) Unsaved(bool)                   {}
func (unobserved) CheckpointDue()                 {}

func (v *vault) ok(err error) {
	v.Helper()
	if err != nil {
		v.Fatal(err)
	}
}

func (v *vault) device(keys *crypt.Device, disk *memdisk.Tables) *device {
	cfg := replica.Config{Disk: disk, Wall: func() int64 { v.wall++; return v.wall + v.ahead[keys].Milliseconds() }, Rand: rand.Reader, Observer: unobserved{}}
	return &device{Replica: replica.New(cfg), vault: v, keys: keys, disk: disk}
}

// newVault returns n devices that agree.
func newVault(tb testing.TB, n int) (*vault, []*device) {
	v := &vault{TB: tb, wall: 1_800_000_000_000, paper: crypt.PaperDevice(crypt.NewSecret(rand.Reader))}
	list := serverlist.List{Serial: 1, Mailboxes: []wire.Server{{Addr: "mailbox.invalid:1", Key: wire.Key{1}}}}
	first := v.device(crypt.NewDevice(rand.Reader, "d0"), new(memdisk.Tables))
	v.ok(first.Create(first.keys, crypt.Wrapped{}, v.paper.Identity, list.Marshal()))
	first.commit()
	all := []*device{first}
	for i := 1; i < n; i++ {
		next, _ := first.welcome(fmt.Sprint("d", i))
		all = append(all, next)
		meet(all...)
	}
	return v, all
}

func (d *device) commit() {
	d.vault.Helper()
	if d.vault.timeout {
		d.EraseOnTimeout()
	}
	d.Tick() // As the scheduler does, before each step and each letter.
	for d.UpkeepDue() {
		d.Upkeep(false)
	}
	out, err := d.Commit(true)
	d.vault.ok(err)
	d.disk.Apply(out.Writes...)
	d.attic = slices.DeleteFunc(append(d.attic, out.Attic...), func(f txn.AtticFile) bool { return slices.Contains(out.Expired, f.Name) })
	d.stateBytes = out.Trace.StateBytes
}

// reopened returns the device as a copy of its disk starts it.
func (d *device) reopened() *device {
	d.vault.Helper()
	c := d.vault.device(d.keys, d.disk.Clone())
	c.attic = slices.Clone(d.attic)
	d.vault.ok(c.Load())
	c.Unlock(c.keys.Author)
	return c
}

// welcome returns a device that has been admitted and has not synced yet, and the size of its welcome.
func (d *device) welcome(name string) (*device, int) {
	v := d.vault
	v.Helper()
	n := v.device(crypt.NewDevice(rand.Reader, name), new(memdisk.Tables))
	v.ok(d.Admit(n.keys.Identity, n.keys.Consent(d.Vault().Hint(), format.Hash{1})))
	d.commit()
	welcome, err := d.Letters.Welcome(n.keys.Identity.ID())
	v.ok(err)
	v.ok(n.Join(n.keys, crypt.Wrapped{}, d.Vault().Hint(), welcome))
	n.commit()
	return n, len(welcome)
}

func (d *device) renew() {
	d.vault.Helper()
	d.keys = crypt.NewDevice(rand.Reader, d.keys.Identity.Name)
	d.vault.ok(d.Renew(d.keys, crypt.Wrapped{}, false))
	d.commit()
}

// send gives a letter to one reader, and returns what it refused.
func (d *device) send(to *device, letter *format.Letter) []error {
	d.vault.Helper()
	to.Tick()
	m, err := to.Open(d.Seal(letter, to.keys.Identity.LinkDH))
	d.vault.ok(err)
	if to.Vet(m, true) {
		to.Take(m)
	}
	to.commit()
	return m.Refused
}

func (d *device) peer(of *device) *replica.Peer {
	if i := slices.IndexFunc(d.Peers(), func(p *replica.Peer) bool { return p.ID == of.ID() }); i >= 0 {
		return d.Peers()[i]
	}
	return nil
}

// tell gives a peer this device's statement, and all that the peer lacks.
func (d *device) tell(to *device) {
	p := d.peer(to)
	if p == nil {
		return
	}
	d.Restate()
	d.send(to, d.Enclose(&format.Letter{Statement: d.Statement().Raw}, d.Offers.UrgentActs([]*replica.Peer{p}), nil))
	if p.Statement == nil {
		return
	}
	page := func(letter *format.Letter, _ bool) { d.send(to, letter) }
	d.Letters.Paginate(d.Offers.ActsFor(p), nil, -1, page)
	chunks, _ := d.Offers.CheckpointChunksFor(p)
	for chunks = slices.Concat(chunks, to.Offers.WantedChunks()); len(chunks) > 0; {
		some := offers.Page(chunks[:min(len(chunks), 64)], d.ChunkSize, format.MaxRevision)
		chunks = chunks[len(some):]
		letter := new(format.Letter)
		for _, h := range some {
			if d.Stock.HoldsChunk(h) {
				d.EncloseChunk(letter, h)
			}
		}
		d.send(to, letter)
	}
	d.Letters.Paginate(nil, d.Offers.RevisionsFor(p), -1, page)
}

func meet(all ...*device) {
	for range 3 {
		for _, from := range all {
			for _, to := range all {
				from.tell(to)
			}
		}
	}
}

func (d *device) edit(change func(*records.State) (records.Draft, error)) {
	v := d.vault
	v.Helper()
	state, err := d.Records()
	v.ok(err)
	draft, err := change(state)
	v.ok(err)
	_, err = d.Save(draft)
	v.ok(err)
	d.commit()
}

func (d *device) put(path string) {
	d.vault.Helper()
	d.edit(func(s *records.State) (records.Draft, error) {
		return edit.Put(s, d.vault.wall, rand.Reader, edit.Change{Path: path, Set: map[string]string{"password": path}})
	})
}

func (d *device) expect(paths ...string) {
	d.vault.Helper()
	state, err := d.Records()
	d.vault.ok(err)
	for _, path := range paths {
		if _, err := state.Get(path); err != nil {
			d.vault.Errorf("%s: %v", d.keys.Identity.Name, err)
		}
	}
}

func (d *device) expectQuiet() {
	d.vault.Helper()
	for _, f := range d.Findings.Newest() {
		if f.Kind.Severity() > findings.Info && !f.Resolved {
			d.vault.Errorf("%s has raised %s", d.keys.Identity.Name, f.Kind)
		}
	}
}

// forge signs, as a thief would, a revision that follows some of the device's own. The replica knows nothing of it.
func (d *device) forge(h format.Header) *format.Revision {
	h.Author, h.Seq = d.ID(), history.TopOf(h.Parents, d.ID())+1
	if h.ByLinkKey() {
		return format.NewRevision(d.Vault(), h, nil, d.keys.Link.Sign)
	}
	return format.NewRevision(d.Vault(), h, nil, d.keys.Author.Sign)
}
