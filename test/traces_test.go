package keystead_test

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

const doomed = "this password must be gone"

// purgings each purge the record "secret" in some situation, and return the devices that then have to erase it.
// The two that they are given are connected, and both have the record.
var purgings = map[string]func(w *world, laptop, phone *device) []*device{
	"plain": func(w *world, laptop, phone *device) []*device {
		w.purge(laptop, "secret")
		return []*device{laptop, phone}
	},
	"an old value, under an earlier checkpoint": func(w *world, laptop, phone *device) []*device {
		w.set(phone, "secret", "newer")
		w.set(phone, "scrap", "x")
		w.purgeAndErase([]*device{phone, laptop}, "scrap")
		w.purge(laptop, "secret")
		return []*device{laptop, phone}
	},
	"crossed with another purge": func(w *world, laptop, phone *device) []*device {
		w.set(phone, "scrap", "x")
		w.converge(laptop, phone)
		for d, path := range map[*device]string{laptop: "secret", phone: "scrap"} {
			w.reopen(d)
			w.purge(d, path)
			w.reopen(d) // Closing writes the checkpoint.
		}
		return connect(laptop, phone)
	},
	"on a full phone": func(w *world, laptop, phone *device) []*device {
		full := w.blank()
		smallDisk(full, reserve+1<<20)
		w.pair(laptop, full, "full")
		w.set(laptop, "scans", "x")
		_, err := laptop.Attach("scans", "file", bytes.NewReader(noise(3<<20)))
		w.ok(err)
		w.eventually("the phone runs out of room", func() bool { return w.status(full).NoRoom })
		w.purge(full, "secret")
		return []*device{laptop, phone, full}
	},
	"before a newcomer": func(w *world, laptop, phone *device) []*device {
		w.purge(laptop, "secret")
		return []*device{laptop, phone, w.pair(laptop, w.blank(), "newcomer")}
	},
	"after a removal": func(w *world, laptop, phone *device) []*device {
		w.ok(errors.Join(phone.Close(), laptop.RemoveDevice("d1")))
		w.purge(laptop, "secret")
		return []*device{laptop}
	},
	"while a folder was out of the vault": func(w *world, laptop, phone *device) []*device {
		w.ok(errors.Join(phone.Close(), laptop.RemoveDevice("d1")))
		w.purgeAndErase([]*device{laptop}, "secret")
		return []*device{laptop, w.pair(laptop, phone, "again")}
	},
	"after a backup, and brought back by pairing again": func(w *world, laptop, phone *device) []*device {
		var backup bytes.Buffer
		w.ok(laptop.Backup(&backup))
		w.purgeAndErase([]*device{phone, laptop}, "secret")
		w.ok(errors.Join(laptop.Close(), phone.Close()))
		rescued := w.recoverFrom(w.blank(), backup.Bytes())
		rescued.Connect()
		w.pair(rescued, phone, "again")
		w.acceptAll(rescued)
		return []*device{rescued, phone}
	},
}

// filesWithDoomed names those of a device's files from which any key of the vault yields the password.
func (w *world) filesWithDoomed(d *device, all []*device) []string {
	examiner, err := NewExaminer(w.paper, all...)
	w.ok(err)
	for {
		// A running device renames and deletes files.
		if names, err := examiner.FilesWith(d.options.Dir, doomed); !errors.Is(err, fs.ErrNotExist) {
			w.ok(err)
			return names
		}
	}
}

func (w *world) awaitDoomedOnlyIn(all []*device, prefixes ...string) {
	w.Helper()
	allowed := func(name string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	for i, d := range all {
		left := []string{""}
		for deadline := time.Now().Add(30 * time.Second); len(left) > 0; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				w.Fatalf("device %d has the password in %q", i, left)
			}
			left = slices.DeleteFunc(w.filesWithDoomed(d, all), allowed)
		}
	}
}

func TestAPurgedPasswordLeavesNoBytesOnAnyDisk(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	endings := map[string]func(w *world, all []*device){
		"made final": func(w *world, all []*device) {
			for _, d := range all {
				w.eventually("the purge arrives", func() bool { _, err := d.Inspect("secret"); return errors.Is(err, keystead.ErrNotFound) })
				w.ok(d.ForgetPurged())
			}
		},
		"after 30 days": func(w *world, all []*device) {
			w.awaitDoomedOnlyIn(all, "attic-", "kept-")
			// A device counts a day at most for each step of its clock.
			for day := range 31 {
				for _, d := range all {
					d.options.Now = func() time.Time { return time.Now().Add(time.Duration(day+1) * 24 * time.Hour) }
					w.reopen(d)
				}
			}
			connect(all...)
		},
	}
	for situation, purge := range purgings {
		for ending, end := range endings {
			subtest(t, situation+", "+ending, func(t *testing.T) {
				w := newWorld(t, 1, 0)
				all := w.fleet(2)
				w.set(all[0], "kept", "stays")
				w.set(all[0], "secret", doomed)
				w.converge(all...)
				if w.filesWithDoomed(all[1], all) == nil {
					t.Fatal("the search does not find a password that is there")
				}
				all = purge(w, all[0], all[1])
				end(w, all)
				w.awaitDoomedOnlyIn(all)
				for _, d := range all {
					w.expect(d, "kept", "stays")
				}
			})
		}
	}
}
