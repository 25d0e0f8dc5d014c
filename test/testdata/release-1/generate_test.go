package keystead_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/pem"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/serverlist"
	"keystead.example/keystead/internal/store"
	"keystead.example/keystead/internal/wire"
)

func (r *release) save(name string, data []byte) {
	r.ok(os.MkdirAll(filepath.Dir(filepath.Join(r.dir, name)), 0o700))
	r.ok(os.WriteFile(filepath.Join(r.dir, name), data, 0o600))
}

func (r *release) did(_ keystead.Edit, err error) { r.Helper(); r.ok(err) }

// conflict sets one field on two devices that cannot see each other. The second's value is shown.
func (r *release) conflict(path string, first, second *device) {
	r.set(first, path, "shared")
	r.converge(first, second)
	second.Disconnect()
	r.set(first, path, r.status(first).Device)
	time.Sleep(5 * time.Millisecond)
	r.set(second, path, r.status(second).Device)
	second.Connect()
}

func TestGenerate(t *testing.T) {
	r, list := newRelease(t, 0), serverlist.List{}
	var keys []ed25519.PrivateKey
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		key, err := server.LoadKey(filepath.Join(r.dir, role.String()))
		r.ok(err)
		keys = append(keys, key)
	}
	mailboxKey := wire.Key(keys[1][32:])
	list.Relays = []wire.Server{{Key: wire.Key(keys[0][32:]), Addr: releaseServers[wire.Relay]}}
	list.Mailboxes = []wire.Server{{Key: mailboxKey, Addr: releaseServers[wire.Mailbox]}}
	list.Sign(keys[0], r.now())
	r.list = list.Marshal()
	r.run(wire.Relay)
	stopMailbox := r.run(wire.Mailbox)

	laptop := r.folder("laptop")
	laptop.hooks.CheapKDF = false
	var err error
	laptop.Vault, r.paper, err = keystead.Create(r.context(laptop), laptop.options, r.setup("laptop"))
	r.ok(err)
	laptop.Connect()
	pair := func(name string) *device { return r.pair(laptop, r.folder(name), name) }
	desk, nas, tablet, lost := pair("desk"), pair("nas"), pair("tablet"), pair("lost")
	all := []*device{laptop, desk, nas, tablet}
	nas.Lock()

	// What the first checkpoint will hold.
	r.set(laptop, "bank", "first")
	r.set(laptop, "bank", "second")
	r.did(laptop.Attach("bank", "file", bytes.NewReader(noise(17000))))
	r.did(laptop.Put(keystead.Change{Path: "mail", Set: map[string]string{"password": "pässwörd\n2", "username": "ann", "pin": "1234"}}))
	r.did(laptop.Move("mail", "mail/home"))
	for _, path := range []string{"archive/old", "trash/early", "trash/late", "purged/early", "purged/late"} {
		r.set(laptop, path, strings.NewReplacer("archive/old", "archived", "trash/", "").Replace(path))
	}
	r.did(laptop.Archive("archive/old", true))
	r.did(laptop.Delete("trash/early"))
	r.conflict("conflict/early", desk, laptop)
	r.set(lost, "phone", "before its removal")
	r.converge(append(all, lost)...)
	laptop.Disconnect()
	r.ok(laptop.RemoveDevice("lost"))
	time.Sleep(50 * time.Millisecond)
	r.set(lost, "phone", "held")
	r.converge(lost, desk)
	laptop.Connect()
	r.converge(all...)
	r.eventually("lost hears", func() bool { return r.status(lost).Standing == keystead.Removed })
	r.ok(lost.Close())
	oldTablet := r.snapshot(tablet)
	tablet.Connect()
	r.set(tablet, "tablet/before", "before the restore")
	r.converge(all...)
	r.did(laptop.Purge("purged/early"))
	r.awaitCheckpoint(all...)

	// The tablet is restored and writes under the floor. Locked, it cannot write that again.
	r.restore(tablet, oldTablet)
	r.reopen(tablet)
	r.set(tablet, "tablet/after", "waiting")
	tablet.Lock()
	tablet.Connect()
	r.eventually("the tablet rests on the checkpoint", func() bool { return !tablet.HoldsEdits() && !r.status(tablet).Restored })
	r.ok(tablet.Close())
	all = all[:3]

	// History above the checkpoint, with a branch.
	r.set(laptop, "bank", "third")
	r.did(laptop.Attach("mail/home", "file", bytes.NewReader(noise(100))))
	r.did(laptop.Delete("trash/late"))
	r.conflict("conflict/late", laptop, desk)
	r.converge(all...)
	oldDesk := r.snapshot(desk)
	desk.Connect()
	r.set(desk, "desk/before", "one branch")
	r.converge(all...)
	r.restore(desk, oldDesk)
	r.reopen(desk)
	r.set(desk, "desk/after", "another")
	desk.Connect()
	r.converge(all...)
	proof, err := laptop.Proof(found(laptop, "equivocation").ID)
	r.ok(err)
	r.save("device.proof", proof)
	r.save("expected/device.proof", []byte(`"desk"`))
	r.ok(nas.Acknowledge(found(nas, "equivocation").ID))
	r.ok(nas.Close())
	desk.Disconnect()
	laptop.Disconnect()
	stopMailbox() // A start moves its log into a table, so that the store has both.
	stopMailbox = r.run(wire.Mailbox)

	// What has not reached the others: a deposit with a second checkpoint, a bundle and a tail.
	r.set(laptop, "only/mailbox", "deposited")
	r.did(laptop.Purge("purged/late"))
	head := r.status(laptop).Head
	r.eventually("the second checkpoint is written", func() bool { return r.status(laptop).Head != head })
	_ = laptop.Sync(t.Context())
	write := func(name string, f func(io.Writer) error) {
		var b bytes.Buffer
		r.ok(f(&b))
		r.save(name, b.Bytes())
	}
	write("backup", laptop.Backup)
	r.ok(laptop.Close())
	stopMailbox()
	r.set(desk, "only/bundle", "carried")
	write("bundle", func(w io.Writer) error { return desk.WriteBundle(w, false) })
	r.reopen(desk)
	r.set(desk, "only/tail", "unflushed")
	desk.hooks.Crash()

	fault := &format.Fault{Server: mailboxKey, Addr: releaseServers[wire.Mailbox]}
	for slot := range byte(2) {
		receipt := wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{slot}, Counter: 1}}}
		receipt.Sign(keys[1])
		fault.Receipts = append(fault.Receipts, format.Receipt{Receipt: receipt})
	}
	r.save("mailbox.proof", pem.EncodeToMemory(&pem.Block{Type: "KEYSTEAD PROOF", Bytes: (&format.Proof{Fault: fault}).Marshal()}))
	r.save("expected/mailbox.proof", []byte(hex.EncodeToString(mailboxKey[:])))
	r.save("servers.json", r.list)
	r.save("paper-key", []byte(r.paper))

	kept, _ := filepath.Glob(filepath.Join(r.dir, "*", "vault", "kept-*.backup"))
	for _, name := range kept {
		r.ok(os.Remove(name)) // They are large, and of the same format as the backup.
	}

	// Opening writes, so what the release reads is taken from a copy.
	reader := newRelease(t, time.Hour)
	r.ok(os.CopyFS(reader.dir, os.DirFS(r.dir)))
	folder, err := store.Lock(reader.folder("tablet").options.Dir, false)
	r.ok(err)
	disk, err := folder.Open()
	r.ok(err)
	waiting := 0
	r.ok(disk.Sizes(core.Orphans, func([]byte, int) { waiting++ }))
	if r.ok(disk.Close()); folder.Unlock() != nil || waiting != 1 {
		t.Fatalf("%d edits wait to be written again", waiting)
	}
	for _, name := range append([]string{"lost"}, releasePaired...) {
		d := reader.open(name)
		r.save("expected/"+name+".standing", []byte(reader.standing(d)))
		r.ok(d.Unlock(passphrase))
		r.save("expected/"+name+".contents", []byte(reader.contents(d)))
	}

	// The folders repeat each other, so the archive is compressed as a whole.
	cmd := exec.Command("sh", "-c", `zip -0qrX ../data.zip . && zstd -19qf ../data.zip -o "$0/data.zip.zst"`, os.Getenv("PWD"))
	cmd.Dir = r.dir
	r.ok(cmd.Run())
}
