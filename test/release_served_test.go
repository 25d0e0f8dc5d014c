package keystead_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

// forEachServed gives a test a copy of what each release's programs left, an hour later.
func forEachServed(t *testing.T, test func(r *release)) {
	testrun.Long(t)
	t.Parallel()
	for _, set := range []string{"served-7", "served-8"} {
		subtest(t, set, func(t *testing.T) {
			r, started := &release{world: &world{TB: t}, serving: map[string]string{}}, time.Now()
			var made time.Time
			r.dir, made = r.unpackStored(set, ".")
			r.now = func() time.Time { return made.Add(time.Hour + time.Since(started)) }
			r.list = r.file("servers.json")
			test(r)
		})
	}
}

func (r *release) unlocked(name string) *device {
	r.Helper()
	d := r.open(name)
	r.ok(d.Unlock(passphrase))
	return d
}

func (r *release) expectLastEdits(d *device) {
	r.Helper()
	r.expect(d, "bank", "bank-2")
	var codes strings.Builder
	r.ok(d.ReadAttachment("bank", "codes", &codes))
	if now := r.shown(d); codes.String() != "recovery codes" || !slices.Contains(now.Past, "bank password=bank-1") || len(now.Alarms) > 0 {
		r.Errorf("it has the codes %q, and shows %+v", &codes, now)
	}
	r.ok(d.Verify())
}

func TestStoredMailboxesOfLaterReleasesDeliver(t *testing.T) {
	forEachServed(t, func(r *release) {
		list, err := serverlist.Parse(r.list)
		r.ok(err)
		r.run(wire.Mailbox)
		r.serving[list.Mailboxes[0].Addr] = r.serving[releaseServers[wire.Mailbox]]
		phone := r.unlocked("phone")
		r.expect(phone, "bank", "bank-1")
		phone.Connect()
		r.eventually("the stored deposit arrives", func() bool { return phone.ReadAttachment("bank", "codes", new(strings.Builder)) == nil })
		r.expectLastEdits(phone)
		if found(phone, "server-reset") != nil || found(phone, "server-fault") != nil {
			r.Errorf("the mailbox has lost what it signed for: %+v", phone.Findings())
		}
	})
}

func TestFilesThatLaterReleasesProgramsWroteOpenWhole(t *testing.T) {
	forEachServed(t, func(r *release) {
		r.expectLastEdits(r.unlocked("laptop"))

		phone := r.unlocked("phone")
		r.ok(phone.ReadBundle(bytes.NewReader(r.file("laptop.bundle"))))
		r.expectLastEdits(phone)

		list, err := serverlist.Parse(r.list)
		r.ok(err)
		if kept, err := phone.Servers(); !list.Signed() || err != nil || !bytes.Equal(kept, r.list) {
			r.Errorf("the list %s is kept as %s (%v)", r.list, kept, err)
		}

		d := r.folder("recovered")
		recovery := vouched(keystead.Recovery{PaperKey: r.paper, Name: "recovered", Passphrase: passphrase})
		d.Vault, err = keystead.Recover(r.context(d), d.options, recovery, bytes.NewReader(r.file("backup")))
		r.ok(err)
		r.expectLastEdits(d)
	})
}
