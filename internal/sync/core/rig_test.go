package core_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/lab/memdisk"
)

// rig is one vault whose devices meet by bundle, so that a test decides who hears what.
type rig struct {
	testing.TB
	elapsed time.Duration
	paper   *crypt.Device
	list    serverlist.List
	servers map[wire.Key]ed25519.PrivateKey
	// The mailboxes keep their data in stores. With a zero quota they have the usual one, and with no room their disks are ample.
	stores  map[wire.Path]*mailbox.MemStore
	quota   int
	room    *mailbox.Room
	roomFor func(wire.Message) mailbox.Room // in place of that
	// erasing is for the devices that start from now on.
	erasing func(format.Hash, time.Duration, bool) bool
}

// member is an honest device.
type member struct {
	*core.Core
	rig  *rig
	keys *crypt.Device
	disk *memdisk.Tables
}

func (r *rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) now() time.Time { return time.Unix(1_800_000_000, 0).Add(r.elapsed) }

func (r *rig) config(disk *memdisk.Tables) core.Config {
	return core.Config{Disk: disk, Wall: r.now, Mono: func() time.Duration { return r.elapsed }, Rand: rand.Reader, EarlierErasing: r.erasing}
}

func (r *rig) server() wire.Server {
	key := crypt.NewSecret(rand.Reader).SigningKey("server")
	s := wire.Server{Addr: fmt.Sprintf("s%d.invalid:1", len(r.servers)), Key: wire.Key(key[ed25519.SeedSize:])}
	r.servers[s.Key] = key
	return s
}

// newRig returns a vault with two relays, two mailboxes and n devices that agree.
func newRig(tb testing.TB, n int) (*rig, []*member) {
	r := &rig{TB: tb, paper: crypt.PaperDevice(crypt.NewSecret(rand.Reader)), servers: map[wire.Key]ed25519.PrivateKey{}, stores: map[wire.Path]*mailbox.MemStore{}}
	r.list = serverlist.List{Serial: 1, Relays: []wire.Server{r.server(), r.server()}, Mailboxes: []wire.Server{r.server(), r.server()}}
	first := &member{rig: r, keys: crypt.NewDevice(rand.Reader, "d0"), disk: new(memdisk.Tables)}
	var err error
	first.Core, err = core.Create(r.config(first.disk), first.keys, crypt.Wrapped{}, r.paper.Identity, r.list.Marshal())
	r.ok(err)
	first.flush()
	all := []*member{first}
	for i := 1; i < n; i++ {
		all = append(all, first.pair(fmt.Sprint("d", i)))
	}
	if n > 1 {
		meet(all...)
	}
	return r, all
}

func (m *member) flush() core.Output {
	m.rig.Helper()
	out, err := m.Scheduler.Flush()
	m.rig.ok(err)
	m.disk.Apply(out.Writes...)
	return out
}

// copy opens a copy of the device's disk, unlocked.
func (m *member) copy() *member {
	m.rig.Helper()
	c := &member{rig: m.rig, keys: m.keys, disk: m.disk.Clone()}
	var err error
	c.Core, err = core.Open(m.rig.config(c.disk))
	m.rig.ok(err)
	c.Replica.Unlock(c.keys.Author)
	return c
}

func (m *member) pair(name string) *member {
	r := m.rig
	r.Helper()
	n := &member{rig: r, keys: crypt.NewDevice(rand.Reader, name), disk: new(memdisk.Tables)}
	r.ok(m.Replica.Admit(n.keys.Identity, n.keys.Consent(m.Replica.Vault().Hint(), format.Hash{})))
	m.flush()
	welcome, err := m.Replica.Letters.Welcome(n.keys.Identity.ID())
	r.ok(err)
	n.Core, err = core.Join(r.config(n.disk), n.keys, crypt.Wrapped{}, m.Replica.Vault().Hint(), welcome)
	r.ok(err)
	n.flush()
	meet(m, n)
	return n
}

func (m *member) recoverVault() error {
	d := crypt.NewDevice(rand.Reader, "recovered")
	err := m.Replica.Recover(m.rig.paper, d, crypt.Wrapped{}, false)
	m.keys = d
	m.flush()
	return err
}

func (m *member) envelopes() (all [][]byte) {
	m.rig.Helper()
	m.Replica.Restate()
	m.flush()
	m.rig.ok(m.Scheduler.Bundle(false, func(e []byte) error { all = append(all, e); return nil }))
	return all
}

// take reads envelopes, and ignores whether they were refused.
func (m *member) take(envelopes ...[]byte) {
	m.rig.Helper()
	for _, e := range envelopes {
		_ = m.Scheduler.Unbundle(e)
		m.flush()
	}
}

func meet(all ...*member) {
	for range 3 {
		for _, from := range all {
			envelopes := from.envelopes()
			for _, to := range all {
				to.take(envelopes...)
			}
		}
	}
}

func (m *member) edit(f func(*records.State, int64) (records.Draft, error)) format.Hash {
	r := m.rig
	r.Helper()
	r.elapsed += time.Second
	state, err := m.Replica.Records()
	r.ok(err)
	draft, err := f(state, r.now().UnixMilli())
	r.ok(err)
	h, err := m.Replica.Save(draft)
	r.ok(err)
	m.flush()
	r.elapsed += time.Second
	m.flush()
	m.flush()
	return h
}

func (m *member) put(path string) format.Hash {
	m.rig.Helper()
	return m.edit(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Put(s, now, rand.Reader, edit.Change{Path: path, Set: map[string]string{"password": path}})
	})
}

func (m *member) purge(path string) {
	m.put(path)
	m.edit(func(s *records.State, now int64) (records.Draft, error) { return edit.Purge(s, now, rand.Reader, path) })
}

func (m *member) has(path string) bool {
	state, err := m.Replica.Records()
	if err == nil {
		_, err = state.Get(path)
	}
	return err == nil
}

func (m *member) found(kind findings.Kind) []findings.Finding {
	return slices.DeleteFunc(m.Replica.Findings.Newest(), func(f findings.Finding) bool { return f.Kind != kind })
}

// thief holds a device's keys and signs whatever it likes.
type thief struct {
	*member
	post *crypt.Post
	tips []format.Ref
}

func steal(m *member) *thief {
	genesis := m.Replica.Roster().Of(format.Genesis)[0]
	return &thief{m, crypt.NewPost(m.keys.Link, crypt.Extract(genesis.Raw.Body, genesis.Hash[:])), m.Replica.Graph().Tips(m.Replica.ID())}
}

// sign extends the stolen device's chain, unless h names its own parents.
func (t *thief) sign(h format.Header, body []byte) format.Signed {
	if h.Author, h.Seq = t.Replica.ID(), 1; h.Parents == nil {
		h.Parents = t.tips
	}
	for _, p := range h.Parents {
		if p.Author == h.Author {
			h.Seq = max(h.Seq, p.Seq+1)
		}
	}
	key := t.keys.Author.Sign
	if h.ByLinkKey() {
		key = t.keys.Link.Sign
	}
	r := format.NewRevision(t.Replica.Vault(), h, body, key)
	t.tips = []format.Ref{r.Ref()}
	return r.Raw
}

func (t *thief) seal(to *member, letter *format.Letter) []byte {
	return t.post.Seal(rand.Reader, []format.PublicKey{to.keys.Identity.LinkDH}, format.Encode(letter))
}

// send delivers revisions in as many letters as they need.
func (t *thief) send(to *member, revisions ...format.Signed) {
	t.rig.Helper()
	for len(revisions) > 0 {
		n := 1
		for size := revisions[0].Size(); n < len(revisions) && size < format.PageSize; n++ {
			size += revisions[n].Size()
		}
		to.take(t.seal(to, &format.Letter{Revisions: revisions[:n]}))
		revisions = revisions[n:]
	}
}

// letterIn opens an envelope for the thief.
func (t *thief) letterIn(envelope []byte) *format.Letter {
	t.rig.Helper()
	opened, err := t.post.Open(envelope)
	t.rig.ok(err)
	letter, err := format.ParseLetter(opened.Letter)
	t.rig.ok(err)
	return letter
}

func (t *thief) revisionsIn(envelopes [][]byte) (all []*format.Revision) {
	t.rig.Helper()
	for _, envelope := range envelopes {
		for _, signed := range t.letterIn(envelope).Revisions {
			r, err := format.ParseRevision(t.Replica.Vault(), signed)
			t.rig.ok(err)
			all = append(all, r)
		}
	}
	return all
}
