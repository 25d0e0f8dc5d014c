package sim

import (
	"bytes"
	_ "embed"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
)

// This file starts a run from disks that the last release of version 1 wrote in its own simulator, together with
// what its model knew. Each device stays stopped, and so keeps that version, until the script first starts it.

//go:embed testdata/version-1.gob.zst
var packedWorlds []byte

// oldWorld is a run of version 1, as testdata/generate_test.go saved it. Numbers are places in Revisions or Writes.
type oldWorld struct {
	Now  time.Duration
	Keys []struct {
		Name  string
		Seeds []byte
	}
	Servers []struct {
		Name, Host string
		Key        []byte
	}
	Revisions []format.Signed
	Writes    []struct {
		Revision         int
		Path, Value      string
		File             []byte
		Trashes          bool
		Changes, Parents []changeID
		Replaces         []int
	}
	Devices []struct {
		Name                     string
		ID                       format.DeviceID
		Mark                     []byte
		Writes                   []kv.Write
		Holds, Acts, Ever, Bases []int
	}
	Copied []format.DeviceID
}

var oldWorlds = sync.OnceValue(func() (all []oldWorld) {
	must(0, gob.NewDecoder(bytes.NewReader(must(zstd.DecodeTo(nil, packedWorlds)))).Decode(&all))
	return all
})

// UpgradeScript returns the script of a seed whose devices start as version 1, and are upgraded amid the usual trouble.
func UpgradeScript(seed uint64) string {
	a := &author{Rand: rand.New(rand.NewPCG(seed, 4)), relays: 2, mailboxes: 2, serial: 100}
	world := a.IntN(len(oldWorlds()))
	for _, d := range oldWorlds()[world].Devices {
		a.devices = append(a.devices, d.Name)
	}
	fmt.Fprintf(a, "setup quota=%s checkpoint=%d\n", pick(a, "0", "0", "48k"), pick(a, 0, 0, 4, 9))
	fmt.Fprintf(a, "vault %s %d\nconfirms any\nstart %s\n", versionOne, world, a.device())
	upgrades := func(a *author) { a.try("start", a.device()) }
	// Those that are off, upgraded or not, get no say in this.
	erases := func(a *author) {
		d := a.device()
		a.try("start", d)
		a.checkpoint(d)
		a.week(d)
	}
	// A removal by a device that is behind cuts through what others have erased, so that their snapshots are suspect.
	if a.IntN(3) == 0 {
		remover, other := a.device(), a.device()
		a.try("stop", "all")
		a.try("offline", remover)
		a.try("start", remover)
		a.try("clock", remover, pick(a, "0s", "-30d"))
		a.try("remove", remover, a.device())
		a.try("start", other)
		a.try("bundle", pick(a, remover+" "+other, other+" "+remover), "all")
		a.try("online", remover)
	}
	chosen := []func(*author){upgrades, erases, pick(a, (*author).deletions, (*author).membership, (*author).races)}
	for range 1 + a.IntN(3) {
		chosen = append(chosen, pick(a, slices.Concat(themes, erasures)...))
	}
	for range 5 + a.IntN(10) {
		pick(a, chosen...)(a)
		a.work()
	}
	a.WriteString("settle\n")
	return a.String()
}

const versionOne = "version-1"

// oldVault takes the place of vault.
func (l *line) oldVault(number int) error {
	if number < 0 || number >= len(oldWorlds()) {
		fail("script", "there are %d vaults of version 1", len(oldWorlds()))
	}
	old := oldWorlds()[number]
	l.now, l.upgrades = old.Now, newUpgrades()
	for _, k := range old.Keys {
		keys := crypt.NewDevice(bytes.NewReader(k.Seeds), k.Name)
		if l.keys[keys.Identity.ID()] = keys; k.Name == "paper key" {
			l.paper = keys
		}
	}
	for _, saved := range old.Servers {
		s := l.newServer(map[byte]wire.Role{'r': wire.Relay, 'm': wire.Mailbox}[saved.Name[0]], saved.Host)
		s.name, s.key, s.entry.Key, s.forgot = saved.Name, saved.Key, wire.Key(saved.Key[len(wire.Key{}):]), true
		s.restart()
		l.servers = append(l.servers, s)
	}
	for _, id := range old.Copied {
		l.copied[id] = true
	}
	l.learnOld(&old)
	l.placeOld(&old)
	return nil
}

// learnOld tells the model all that version 1 signed.
func (w *world) learnOld(old *oldWorld) {
	var vault format.Hash
	for _, signed := range old.Revisions {
		r := w.learn(must(format.ParseRevision(vault, signed)))
		if vault = w.revisions[0].Hash; r.Kind == format.Edit {
			r.key, r.sealed = format.KeyID(signed.Body), signed.Body
		}
		// Version 2 may name it by the start of its hash.
		var short format.Hash
		copy(short[:len(format.Digest{})], r.Hash[:])
		w.byHash[short] = r
	}
	for _, o := range old.Writes {
		saved := &write{
			hash: w.revisions[o.Revision].Hash, path: o.Path, value: o.Value, file: o.File, trashes: o.Trashes, changes: o.Changes, parents: o.Parents,
		}
		for _, i := range o.Replaces {
			saved.replaces = append(saved.replaces, w.writes[i])
		}
		w.record(saved)
	}
}

func (w *world) placeOld(old *oldWorld) {
	setOf := func(indexes []int) (s set) {
		for _, i := range indexes {
			s = s.with(w.revisions[i])
		}
		return s
	}
	for _, saved := range old.Devices {
		d := w.newDevice(saved.Name)
		d.disk.Apply(saved.Writes...)
		d.disk.unsealed = &oldHoldings{holds: setOf(saved.Holds), bases: setOf(saved.Bases)}
		d.disk.acts = setOf(slices.DeleteFunc(slices.Clone(saved.Acts), func(i int) bool { return !w.revisions[i].Kind.IsAct() }))
		must(0, format.Decode(saved.Mark, &d.mark))
		d.id, d.marks, w.ever[saved.ID] = saved.ID, map[format.DeviceID]kv.Mark{saved.ID: d.mark}, setOf(saved.Ever)
		d.disk.selves, d.disk.confirmed = []format.DeviceID{d.id}, d.disk.acts
		for k := range w.in(d.disk.unsealed.bases) {
			k.key = format.KeyID(d.disk.Tables[kv.Chunks][string(k.Chunks[0][:])])
		}
		for h := range d.disk.Tables[kv.Chunks] {
			w.everChunks[heldChunk{d.id, format.Hash([]byte(h))}] = true
		}
		w.devices = append(w.devices, d)
	}
}
