package core_test

import (
	"bytes"
	"crypto/rand"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/lab/memdisk"
)

// stage is a vault with a checkpoint, edits above it, a paired peer and a removed one.
type stage struct {
	rig                  *rig
	owner, peer, removed *member
	puppet               *crypt.Device
}

func newStage(f *testing.F) *stage {
	r, d := newRig(f, 3)
	d[2].put("old")
	meet(d...)
	d[0].purge("gone")
	meet(d...)
	r.ok(d[0].Remove(d[2].Replica.ID()))
	d[0].put("mine")
	d[1].put("theirs")
	meet(d[0], d[1])
	random := mathrand.NewChaCha8([32]byte{})
	for range 32 {
		seed := make([]byte, 300)
		_, _ = random.Read(seed)
		f.Add(seed)
	}
	return &stage{r, d[0], d[1], d[2], crypt.NewDevice(rand.Reader, "puppet")}
}

// begin returns a fresh copy of the owner's device.
func (st *stage) begin(t *testing.T, data []byte) (*script, *member) {
	r, owner := *st.rig, *st.owner
	r.TB, owner.rig = t, &r
	s := &script{rest: data[:min(len(data), 2000)], rig: &r, puppet: st.puppet, refs: owner.Replica.Graph().Frontier()}
	s.devices = []format.DeviceID{st.peer.Replica.ID(), owner.Replica.ID(), st.removed.Replica.ID(), st.puppet.Identity.ID(), r.paper.Identity.ID(), {1}}
	for _, n := range owner.Replica.Graph().Log() {
		s.refs = append(s.refs, n.Ref)
	}
	return s, owner.copy()
}

// connect opens every path, and returns a relay's and a mailbox's.
func (m *member) connect() (relay, box wire.Path) {
	m.Scheduler.SetOnline(true)
	for _, path := range m.flush().Want {
		m.Scheduler.Up(path, &wire.Welcome{Quota: mailbox.DefaultQuota})
		if path.Role == wire.Relay {
			relay = path
		} else {
			box = path
		}
	}
	return relay, box
}

// step flushes, and checks what must hold whatever came in.
func (m *member) step(frontier *[]format.Ref) core.Output {
	m.rig.Helper()
	out := m.flush()
	if !m.Replica.Graph().HoldsAll(*frontier) {
		m.rig.Fatal("the head moved backward")
	}
	*frontier = m.Replica.Graph().Frontier()
	m.Status()
	return out
}

func (m *member) reopens() {
	m.rig.Helper()
	m.Scheduler.Settle()
	m.flush()
	if again := m.copy(); again.Replica.Graph().Head() != m.Replica.Graph().Head() || again.Replica.Roster().Digest != m.Replica.Roster().Digest {
		m.rig.Fatal("the disk does not hold what the device did")
	}
}

// assail sends a thief's letters by every kind of path, among the owner's own doings.
func assail(s *script, t *thief, owner *member) {
	relay, box := owner.connect()
	slotKey, frontier := crypt.Secret{}.SigningKey("slot"), owner.Replica.Graph().Frontier()
	server, err := mailbox.NewBoxes(&mailbox.MemStore{}, s.rig.servers[box.Server.Key], rand.Reader, 0)
	s.rig.ok(err)
	// step lets the mailbox answer, so that what the thief deposits is read.
	step := func() {
		for range 3 {
			for _, send := range owner.step(&frontier).Sends {
				if _, packet := send.Message.(*wire.Packet); !packet && send.Path == box {
					owner.Scheduler.Receive(box, s.rig.answer(server, box, send.Message))
				}
			}
		}
		owner.step(&frontier)
	}
	var counter uint64
	deposit := func(parts ...wire.Part) {
		counter++
		request := &wire.CheckIn{Slot: wire.NewSlot(slotKey, box.Channel, counter, s.envelope(t, owner, box)), Upload: parts}
		for _, p := range parts {
			request.Keep = append(request.Keep, p.ID)
		}
		s.rig.answer(server, box, request)
		owner.Scheduler.Refresh(true)
	}
	for step(); len(s.rest) > 0; step() {
		switch s.number(8) {
		case 0, 1:
			owner.Scheduler.Receive(relay, &wire.Packet{Data: s.envelope(t, owner, box)})
		case 2:
			_ = owner.Scheduler.Unbundle(s.envelope(t, owner, box))
		case 3:
			deposit()
		case 4:
			deposit(wire.Part{ID: wire.PartID{byte(s.number(3))}, Data: s.envelope(t, owner, box)})
		case 5:
			s.rig.elapsed += pick(s, 300*time.Millisecond, 3*time.Second, 8*24*time.Hour)
		case 6:
			if state, err := owner.Replica.Records(); err == nil {
				draft, _ := edit.Put(state, 0, rand.Reader, edit.Change{Path: "new", Set: map[string]string{"n": s.hash().String()}})
				_, _ = owner.Replica.Save(draft)
			}
		default:
			if s.sometimes() {
				_ = owner.Remove(t.Replica.ID())
			} else if owner.Replica.Lock(); !s.sometimes() {
				owner.Replica.Unlock(owner.keys.Author)
			}
		}
	}
	owner.reopens()
}

// Whatever a paired device signs, the owner's device survives, and the paper key can
// take the vault back.
func FuzzPairedLetters(f *testing.F) {
	st := newStage(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, owner := st.begin(t, data)
		assail(s, steal(st.peer), owner)
		s.rig.ok(owner.recoverVault())
		if owner.reopens(); !owner.Replica.Roster().Get(owner.Replica.ID()).Paired() || owner.Replica.Roster().Get(st.peer.Replica.ID()).Paired() {
			t.Fatal("the paper key did not take the vault back")
		}
	})
}

// A copy has the owner's own keys, so all that can be asked is that the device survives.
func FuzzCopysLetters(f *testing.F) {
	st := newStage(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, owner := st.begin(t, data)
		assail(s, steal(st.owner), owner)
	})
}

func FuzzRemovedLetters(f *testing.F) { fuzzRemoved(f, false) }

// Under a made-up key, a removed device's letters can pass for pages of admissions.
func FuzzStrangersLetters(f *testing.F) { fuzzRemoved(f, true) }

func fuzzRemoved(f *testing.F, disguised bool) {
	st := newStage(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, owner := st.begin(t, data)
		thief := steal(st.removed)
		if disguised {
			thief.post = madeUp(st.removed).post
		}
		assail(s, thief, owner)
		foreign := func(a *format.Revision) bool {
			return a.Author != owner.Replica.ID() && !slices.Contains(hashes(st.owner), a.Hash)
		}
		if id := st.removed.Replica.ID(); slices.ContainsFunc(owner.Replica.Roster().Acts, foreign) || !slices.Equal(owner.Replica.Graph().Tips(id), st.owner.Replica.Graph().Tips(id)) {
			t.Fatal("a removed device's revision was stored")
		}
	})
}

func hashes(m *member) (all []format.Hash) {
	for _, a := range m.Replica.Roster().Acts {
		all = append(all, a.Hash)
	}
	return all
}

// A mailbox replays, alters and signs anew what it has seen, across restarts of the device.
func FuzzMailboxReplies(f *testing.F) {
	st := newStage(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, owner := st.begin(t, data)
		_, box := owner.connect()
		key, frontier := s.rig.servers[box.Server.Key], owner.Replica.Graph().Frontier()
		server, err := mailbox.NewBoxes(&mailbox.MemStore{}, key, rand.Reader, 0)
		s.rig.ok(err)
		seen := []wire.Message{&wire.Refusal{Code: wire.RefusedFull}, &wire.Changed{Position: wire.Position{Counter: 1}}}
		for len(s.rest) > 0 {
			for _, send := range owner.step(&frontier).Sends {
				if _, packet := send.Message.(*wire.Packet); !packet && send.Path == box {
					seen = append(seen, s.rig.answer(server, box, send.Message))
				}
			}
			switch s.number(6) {
			case 0:
				s.rig.elapsed += pick(s, 300*time.Millisecond, 6*time.Second, 7*time.Hour)
			case 1:
				owner.Scheduler.Up(box, &wire.Welcome{Quota: uint32(s.count())})
			case 2:
				owner.reopens()
				owner = owner.copy()
				owner.connect()
			default:
				message, err := wire.Decode(s.damage(wire.Append(nil, seen[len(seen)-1-s.number(len(seen))])))
				if reply, ok := message.(*wire.CheckedIn); ok {
					reply.Receipt.Sign(key)
				}
				if err == nil {
					owner.Scheduler.Receive(box, message)
				}
			}
		}
		if owner.step(&frontier); len(owner.found(findings.Restored)) > 0 || !owner.has("mine") {
			t.Fatal("a mailbox harmed the device, or made it think that it was restored")
		}
	})
}

// Anyone who has seen a pairing code can seal a welcome to the newcomer.
func FuzzWelcome(f *testing.F) {
	st := newStage(f)
	id, hint := st.puppet.Identity.ID(), st.owner.Replica.Vault().Hint()
	st.rig.ok(st.owner.Replica.Admit(st.puppet.Identity, st.puppet.Consent(hint, format.Hash{})))
	st.owner.flush()
	sealed, err := st.owner.Replica.Letters.Welcome(id)
	st.rig.ok(err)
	context := format.Sum("welcome", id[:])
	welcome, err := st.puppet.Author.Open(context, sealed)
	st.rig.ok(err)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, _ := st.begin(t, append([]byte{7}, data...))
		sealed, err := crypt.SealTo(st.puppet.Identity, context, s.damage(s.damage(welcome)))
		s.rig.ok(err)
		n := &member{rig: s.rig, keys: st.puppet, disk: new(memdisk.Tables)}
		if n.Core, err = core.Join(s.rig.config(n.disk), n.keys, crypt.Wrapped{}, hint, sealed); err != nil {
			return
		}
		n.connect()
		if n.reopens(); n.Replica.Vault() != st.owner.Replica.Vault() || slices.ContainsFunc(hashes(n), func(h format.Hash) bool { return !slices.Contains(hashes(st.owner), h) }) {
			t.Fatal("the newcomer stored an act that no member signed")
		}
	})
}

// Anyone who knows the paper key's public half can seal a backup, so its tables are untrusted.
func FuzzBackupTables(f *testing.F) {
	st := newStage(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, owner := st.begin(t, nil)
		owner.disk[kv.Meta]["provisional"] = format.Encode(owner.Replica.Graph().Tips(st.removed.Replica.ID()))
		for s.rest = data[:min(len(data), 24)]; len(s.rest) > 0; {
			table := owner.disk[pick(s, kv.Meta, kv.Acts, kv.Log, kv.Bodies, kv.Chunks, kv.Checkpoints)]
			if len(table) == 0 {
				continue
			}
			key := pick(s, slices.Sorted(maps.Keys(table))...)
			value := bytes.Clone(table[key])
			if s.number(8) == 7 {
				delete(table, key)
			} else if at := s.number(256)<<8 | s.number(256); len(value) > 0 {
				value[at%len(value)] = byte(s.number(256))
				table[key] = value
			}
		}
		c, err := core.OpenBackup(s.rig.config(owner.disk))
		if err == nil {
			err = c.Replica.Recover(s.rig.paper, st.puppet, crypt.Wrapped{}, false)
		}
		if err != nil {
			return
		}
		c.Scheduler.SetOnline(true)
		_, _ = c.Scheduler.Flush()
		c.Status()
		for _, a := range c.Replica.Roster().Acts {
			if author := c.Replica.Roster().Get(a.Author); author == nil || !a.SignedBy(author.Identity) || !a.Whole() && a.Kind != format.Remove {
				t.Fatalf("a forged %s was taken from a backup", a.Kind)
			}
		}
	})
}
