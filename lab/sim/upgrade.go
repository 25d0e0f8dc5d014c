package sim

import (
	"bytes"
	_ "embed"
	"encoding/gob"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
	"keystead.example/keystead/lab/sim/scripts"
)

// This file starts a run from disks that release 0.3.0, the last of version 1, wrote in its own simulator, together with
// what its model knew. Each device stays stopped, and so keeps that version, until the script first starts it.

//go:embed testdata/version-1.gob.zst
var packedWorlds []byte

var oldWorlds = sync.OnceValue(func() (all []model.OldWorld) {
	env.Must(0, gob.NewDecoder(bytes.NewReader(env.Must(zstd.DecodeTo(nil, packedWorlds)))).Decode(&all))
	return all
})

// UpgradeScript is scripts.Upgrade for the vaults that are packed here.
func UpgradeScript(seed uint64) string {
	vaults := make([][]string, len(oldWorlds()))
	for i, old := range oldWorlds() {
		for _, d := range old.Devices {
			vaults[i] = append(vaults[i], d.Name)
		}
	}
	return scripts.Upgrade(seed, vaults)
}

// oldVault takes the place of vault.
func (l *line) oldVault(number int) error {
	if number < 0 || number >= len(oldWorlds()) {
		env.Fail("script", "there are %d vaults of version 1", len(oldWorlds()))
	}
	old := oldWorlds()[number]
	l.env.Now, l.model.Upgrades = old.Now, model.NewUpgrades()
	for _, k := range old.Keys {
		keys := crypt.NewDevice(bytes.NewReader(k.Seeds), k.Name)
		if l.model.Keys[keys.Identity.ID()] = keys; k.Name == "paper key" {
			l.model.Paper = keys
		}
	}
	for _, saved := range old.Servers {
		s := l.newServer(map[byte]wire.Role{'r': wire.Relay, 'm': wire.Mailbox}[saved.Name[0]], saved.Host)
		s.name, s.key, s.entry.Key, s.forgot = saved.Name, saved.Key, wire.Key(saved.Key[len(wire.Key{}):]), true
		s.restart()
		l.servers = append(l.servers, s)
	}
	for _, id := range old.Copied {
		l.model.Copied[id] = true
	}
	l.model.LearnOld(&old)
	l.placeOld(&old)
	return nil
}

func (w *world) placeOld(old *model.OldWorld) {
	setOf := func(indexes []int) (s model.Set) {
		for _, i := range indexes {
			s = s.With(w.model.Revisions[i])
		}
		return s
	}
	for _, saved := range old.Devices {
		d := w.newDevice(saved.Name)
		d.Disk.Apply(saved.Writes...)
		d.Disk.Unsealed = &model.OldHoldings{Holds: setOf(saved.Holds), Bases: setOf(saved.Bases)}
		d.Disk.Acts = setOf(slices.DeleteFunc(slices.Clone(saved.Acts), func(i int) bool { return !w.model.Revisions[i].Kind.IsAct() }))
		env.Must(0, format.Decode(saved.Mark, &d.mark))
		d.ID, d.marks, w.model.Ever[saved.ID] = saved.ID, map[format.DeviceID]kv.Mark{saved.ID: d.mark}, setOf(saved.Ever)
		d.Disk.Selves, d.Disk.Confirmed = []format.DeviceID{d.ID}, d.Disk.Acts
		for k := range w.model.In(d.Disk.Unsealed.Bases) {
			k.Key = format.KeyID(d.Disk.Tables[kv.Chunks][string(k.Chunks[0][:])])
		}
		for h := range d.Disk.Tables[kv.Chunks] {
			w.model.EverChunks[model.HeldChunk{Device: d.ID, Chunk: format.Hash([]byte(h))}] = true
		}
		w.enlist(d)
	}
}
