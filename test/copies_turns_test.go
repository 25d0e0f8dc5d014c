package keystead_test

import (
	"encoding/base32"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

// besideACopy returns three devices that take turns at one small mailbox, and a copy of the first.
func besideACopy(t *testing.T) (w *world, all []*device, copied *device) {
	w = &world{TB: t}
	options := servercmd.Options{Role: wire.Mailbox}
	options.Mailbox.Quota = 1 << 20
	w.list = (&serverlist.List{Serial: 1, Mailboxes: []wire.Server{w.serveWith(options)}}).Marshal()
	all = w.fleet(3)
	for _, d := range all {
		w.reopen(d)
	}
	w.ok(w.takeTurns(all...))
	copied = w.blank()
	w.ok(os.CopyFS(copied.options.Dir, os.DirFS(w.snapshot(all[0]))))
	w.openLocked(copied)
	w.ok(copied.Unlock(passphrase))
	return w, all, copied
}

func TestSyncFailsWhileACopysEditsAreOnTheirWay(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, order := range [][]int{{3, 1, 2, 0}, {3, 1, 0}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			w, all, copied := besideACopy(t)
			for i := range 150 { // several quotas
				w.set(copied, fmt.Sprint("large/", i), base32.StdEncoding.EncodeToString(noise(12500)))
			}
			w.set(copied, "last", "by the copy")
			all = append(all, copied)
			for round := range 3 {
				for _, i := range order {
					verdict := w.takeTurns(all[i])
					if _, err := all[i].Get("last"); err == nil {
						continue
					}
					if slices.ContainsFunc(w.status(all[i]).Devices, func(d keystead.Device) bool { return d.Name == "d0" && !d.Self && d.Current }) {
						t.Errorf("in round %d, device %d is in step with a key whose last edit it lacks", round, i)
					}
					if verdict == nil {
						t.Errorf("in round %d, Sync succeeded on device %d without the copy's last edit", round, i)
					}
				}
			}
			w.ok(copied.Renew("copy", passphrase, true))
			for _, d := range all {
				d.Connect()
			}
			w.converge(all...)
			for _, d := range all {
				w.ok(d.Sync(w.context(d)))
				w.expect(d, "last", "by the copy")
			}
		})
	}
}

func TestSyncFailsAfterOneCopyHasWrittenOverTheOthersDeposit(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	w, all, copied := besideACopy(t)
	w.set(copied, "bank", "by the copy")
	verdict := w.takeTurns(copied, all[0], all[1])
	var wrong error
	if _, err := all[1].Get("bank"); err != nil && verdict == nil {
		wrong = errors.New("Sync succeeded without the copy's edit")
	}
	knownbug.Shows(t, "copies-that-take-turns-never-settle", wrong)
	w.expectLocalOnly(copied, "bank")
	_ = w.takeTurns(copied, all[1])
	w.expect(all[1], "bank", "by the copy")
}
