package promises

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

func (d *device) expect(promise string, exits []int, shows []string, args ...string) *call {
	return d.do(call{Op: opExpect, Want: &expectation{Promise: promise, Exits: exits, Shows: shows}}, args...)
}

func (d *device) shows(exit int, args string, texts ...string) {
	d.expect(promiseForks, []int{exit}, texts, strings.Fields(args)...)
}

// divergeScript has two devices with no daemon set one field, and looks after each one's first exchange.
func (w *world) divergeScript(servers string) {
	a, b := &device{name: "a"}, &device{name: "b"}
	w.pair("diverge", servers, []*device{a, b})
	ours, theirs := a.set(opUpdate, hottest), b.set(opUpdate, hottest)
	a.status()
	for _, d := range []*device{b, a} {
		d.status()
		d.shows(0, "forks --json", `"diverged"`)
		d.shows(0, "status --json", `"conflicts": 1,`)
		d.shows(0, "conflicts --json --reveal", ours.Value, theirs.Value)
	}
}

// restoreScript has one key sign two histories. The peer must raise the alarm at its
// first exchange. The restored device flags the fork at its own, and gets the other
// history, and so the alarm, at the next.
func (w *world) restoreScript(servers string) {
	a, b := &device{name: "a"}, &device{name: "b"}
	w.pair("restore", servers, []*device{a, b})
	var before *call
	b.restore(true, func() {
		before = b.set(opSave, "before")
		b.status()
		a.status()
	})
	after := b.set(opSave, "after")
	b.status()
	b.shows(exitAlarm, "forks --json", `"restored"`, `"diverged"`)
	a.status()
	a.shows(exitAlarm, "forks --json", `"diverged"`, `"equivocation"`)
	a.shows(0, "get after", after.Value)
	for _, d := range []*device{b, a} {
		d.status()
		d.shows(exitAlarm, "forks --json", `"equivocation"`)
		d.shows(0, "get before", before.Value)
		d.shows(0, "get after", after.Value)
	}
	a.proveAlarms()
}

// removalScript removes a device whose last edit is synced, but not to the remover. That edit is held,
// with a warning, until the owner accepts it.
func (w *world) removalScript(servers string) {
	a, b, c := &device{name: "a"}, &device{name: "b"}, &device{name: "c"}
	w.pair("dismissal", servers, []*device{a, b, c})
	seen := b.set(opUpdate, hottest)
	syncEach(b, a, c, b)
	last := b.set(opUpdate, hottest)
	syncEach(b, c, b)
	a.remove(b)
	syncEach(a, c, a, b)
	for _, d := range []*device{a, c} {
		d.require(expectation{Promise: promiseForward, Exits: []int{exitNotCurrent}, Shows: []string{seen.Value}, Warns: []string{"is held"}}, "get", hottest)
	}
	a.must(call{}, "held", "accept", "--device", b.name)
	syncEach(a, c, a)
	for _, d := range []*device{a, b, c} {
		d.expect(promiseForward, []int{0}, []string{last.Value}, "get", hottest)
	}
}

// crossedPurgesScript has two devices purge without seeing each other, so that their checkpoints cross.
func (w *world) crossedPurgesScript(servers string) {
	a, b, c := &device{name: "a"}, &device{name: "b"}, &device{name: "c"}
	w.pair("purges", servers, []*device{a, b, c})
	for _, path := range []string{"x", "y", "z"} {
		a.set(opScratch, path)
	}
	syncEach(a, b, c, a, b, c)
	a.must(call{}, "purge", "x", "--yes")
	a.must(call{}, "purge", "y", "--yes")
	b.must(call{}, "purge", "z", "--yes")
	for range 5 {
		syncEach(a, b, c)
	}
	for _, d := range []*device{a, b, c} {
		d.expect(promiseConverge, []int{0}, []string{`"missing_chunks": 0,`, a.status().Head}, "status", "--json")
	}
}

// cloneScript uses one folder on two machines, which are never online together with their peer.
func (w *world) cloneScript(servers string) {
	a, b := &device{name: "a"}, &device{name: "b"}
	w.pair(fmt.Sprint("clone-", w.serial.Add(1)), servers, []*device{a, b})
	twin := w.spare(b.vault, "twin")
	w.copyFolder(b.disk, twin.disk)
	var edits []*call
	w.inflict(fault{Harm: cloneDevice, Vault: b.vault, Target: b.name, Detail: twin.name}, func() {
		edits = []*call{b.set(opSave, "ours"), twin.set(opSave, "theirs")}
	})
	for range 5 {
		syncEach(b, a, twin, a)
	}
	for _, d := range []*device{a, b, twin} {
		for _, edit := range edits {
			d.expect(promiseConverge, []int{0}, []string{edit.Value}, "get", edit.Key)
		}
	}
}

// recoveryScript recovers from a backup on a new machine, while the device that made it lives on.
func (w *world) recoveryScript(servers string) {
	a, b := &device{name: "a"}, &device{name: "b"}
	paperKey := w.pair("recovery", servers, []*device{a, b})
	saved, backup := a.set(opSave, "saved"), filepath.Join(w.dir, "disks", "backup")
	a.must(call{}, "backup", backup)
	fresh := w.spare(a.vault, "fresh")
	fresh.must(call{Stdin: paperKey}, "recover", "--name", fresh.name, "--backup", backup, "--any-signer", "--keep", a.name, "--keep", b.name)
	fresh.expect(promiseRecovery, []int{0}, []string{saved.Value}, "get", saved.Key)
	for _, d := range []*device{fresh, a, b, fresh, a, b} {
		d.expect(promiseRecovery, []int{0, exitLocalOnly}, []string{`"standing": "paired"`}, "sync", "--json", "--timeout", "3s")
	}
}

func syncEach(devices ...*device) {
	for _, d := range devices {
		d.status()
	}
}

// proveAlarms has a stranger verify the proof of each alarm that should have one, and copies with one signature altered.
func (d *device) proveAlarms() {
	w := d.w
	stranger := w.spare(d.vault, "stranger")
	stranger.offline = true
	for _, alarm := range d.status().Alarms {
		if alarm.Kind != "server-fault" && alarm.Kind != "equivocation" {
			continue
		}
		file := w.newFile("proof")
		d.expect(promiseProofs, []int{0}, nil, "forks", "export", alarm.ID, "--output", file)
		stranger.expect(promiseProofs, []int{0}, nil, "forks", "verify", file)
		data, _ := os.ReadFile(file) // a missing proof has failed above
		block, _ := pem.Decode(data)
		if block == nil || len(block.Bytes) == 0 {
			continue
		}
		var proof any
		_ = cbor.Unmarshal(block.Bytes[1:], &proof) // after its version; if this fails, there are no signatures
		signatures := signaturesIn(proof)
		w.observe(promiseProofs, "a proof has at least two signatures", len(signatures) >= 2, true)
		for _, signature := range signatures {
			altered := slices.Clone(block.Bytes)
			altered[bytes.Index(altered, signature)] ^= 1
			w.write(file, string(pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: altered})))
			stranger.expect(promiseProofs, []int{1}, nil, "forks", "verify", file)
		}
	}
}

// signaturesIn returns the byte strings in decoded CBOR that have the length of a signature.
func signaturesIn(value any) (signatures [][]byte) {
	var parts []any
	switch value := value.(type) {
	case []byte:
		if isSignature(value) {
			return [][]byte{value}
		}
	case []any:
		// A list of nothing else only names other receipts, and a proof that can do without it does not check it.
		if slices.ContainsFunc(value, func(part any) bool { return !isSignature(part) }) {
			parts = value
		}
	case map[any]any:
		parts = slices.Collect(maps.Values(value))
	}
	for _, part := range parts {
		signatures = append(signatures, signaturesIn(part)...)
	}
	return signatures
}

func isSignature(value any) bool {
	data, _ := value.([]byte)
	return len(data) == ed25519.SignatureSize
}
