package keystead_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
)

// shelf is a device with a backup folder, at noon by a clock that the test can put forward.
type shelf struct {
	*world
	d     *device
	dir   string
	ahead *atomic.Int64
}

func (s shelf) files() []string {
	all, err := filepath.Glob(filepath.Join(s.dir, "*.backup"))
	s.ok(err)
	return all
}

// rotate returns the file that a pass has added, or "".
func (s shelf) rotate() string {
	s.Helper()
	before := s.files()
	s.ok(s.d.RotateBackups(s.context(s.d)))
	return strings.Join(slices.DeleteFunc(s.files(), func(f string) bool { return slices.Contains(before, f) }), " ")
}

func (s shelf) save(paths ...string) (last string) {
	s.Helper()
	for _, path := range paths {
		s.set(s.d, path, "password of "+path)
		last = s.rotate()
	}
	return last
}

func (s shelf) pass(days int) {
	for range days {
		s.ahead.Add(int64(24 * time.Hour))
		s.rotate()
	}
}

func (s shelf) has(file string, want bool) {
	s.Helper()
	if file == "" || slices.Contains(s.files(), file) != want {
		s.Fatalf("%q should be there: %v, and the folder has %q", file, want, s.files())
	}
}

func (s shelf) count(want int) {
	s.Helper()
	if len(s.files()) != want {
		s.Fatalf("the folder has %q, want %d files", s.files(), want)
	}
}

func (s shelf) signerNotices() (open []keystead.Finding) {
	return slices.DeleteFunc(s.d.Findings(), func(f keystead.Finding) bool { return f.Acknowledged || f.Remedy != keystead.RemedyNoteSigner })
}

func TestTheBackupFolder(t *testing.T) {
	story := func(name string, tell func(s shelf)) {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			d := w.create("d0")
			s := shelf{w, d, filepath.Join(t.TempDir(), "disk", "backups"), w.shiftClock(d)}
			s.ahead.Add(int64(12 * time.Hour))
			w.ok(d.SetBackupFolder(s.dir))
			tell(s)
		})
	}
	story("has a file that recovers, and gets none while nothing changes", func(s shelf) {
		if s.status(s.d).LastBackup != nil {
			s.Fatal("there is a last backup before the first")
		}
		file := s.save("bank")
		s.reopen(s.d)
		s.pass(2)
		s.count(1)
		data, err := os.ReadFile(file)
		s.ok(err)
		found := s.blank()
		s.ok(s.recoverAs(data, found, "found"))
		s.expect(found, "bank", "password of bank")
		if s.status(s.d).LastBackup == nil || s.status(found).BackupFolder != "" {
			s.Fatal("the backup is not noted, or the recovered device has its folder")
		}
	})
	story("keeps the last of each day for 30 days, and two for good", func(s shelf) {
		first := s.save("a", "b", "c", "d")
		s.count(2)
		s.pass(1)
		s.save("e", "f", "g")
		s.count(3)
		s.pass(30)
		s.has(first, true)
		s.pass(1)
		s.has(first, false)
		s.pass(40)
		s.count(2)
	})
	for name, take := range map[string]func(s shelf){
		"a purge": func(s shelf) { s.purge(s.d, "bank") },
		"a purge that is final": func(s shelf) {
			s.purge(s.d, "bank")
			s.ok(s.d.ForgetPurged())
		},
		"a removal": func(s shelf) { s.ok(s.d.RemoveDevice("d1")) },
	} {
		story("keeps the last from before "+name+", whatever the clock says", func(s shelf) {
			s.ok(s.pair(s.d, s.blank(), "d1").Close())
			before := s.save("bank")
			take(s)
			s.save("a", "b", "c", "d")
			s.ahead.Add(int64(400 * 24 * time.Hour))
			s.pass(28)
			s.has(before, true)
			written, err := s.d.WrittenFiles()
			if s.ok(err); !slices.ContainsFunc(written, func(f keystead.WrittenFile) bool { return f.Path == before }) {
				s.Fatalf("it is not among %v", written)
			}
			s.pass(4)
			s.has(before, false)
		})
	}
	story("is not thinned while locked", func(s shelf) {
		for _, path := range []string{"a", "b", "c", "d"} {
			s.ok(s.d.Unlock(passphrase))
			s.set(s.d, path, "x")
			s.d.Lock()
			s.rotate()
		}
		s.count(4)
	})
	story("keeps what a restored disk lacks, and says so", func(s shelf) {
		s.save("early")
		old := s.copyFolder(s.d)
		fuller := s.save("late")
		s.ok(s.d.Close())
		// With a state folder of its own it has no sign of the restore.
		old.options.StateDir, old.options.Now = s.TempDir(), s.d.options.Now
		s.openLocked(old)
		s.ok(old.Unlock(passphrase))
		for i := range 80 {
			if i%20 == 0 {
				s.set(old, "other", strings.Repeat("x", i+1))
			}
			s.ahead.Add(int64(24 * time.Hour))
			if old.RotateBackups(s.context(old)) == nil || !strings.Contains(s.status(old).BackupTrouble, fuller) {
				s.Fatalf("the trouble is %q", s.status(old).BackupTrouble)
			}
		}
		s.has(fuller, true)
	})
	story("is shared with a copy that has become a device of its own", func(s shelf) {
		s.save("bank", "mail")
		theirs, copied := s.files(), s
		copied.d = s.copyFolder(s.d)
		copied.d.options.Now = s.d.options.Now
		s.openLocked(copied.d)
		s.ok(errors.Join(copied.d.Unlock(passphrase), copied.d.Renew("copy", passphrase, true)))
		copied.save("shop", "work", "school")
		copied.pass(33)
		for _, file := range theirs {
			s.has(file, true)
		}
		s.save("only here")
		copied.rotate()
	})
	story("a short backup deletes nothing", func(s shelf) {
		other := s.pair(s.d, s.blank(), "d1")
		s.save("a", "b")
		last := s.status(s.d).LastBackup
		s.ok(other.RemoveDevice("d0"))
		s.d.Connect()
		s.eventually("the removal", func() bool { return s.status(s.d).Standing == keystead.Removed })
		for range 40 {
			s.ahead.Add(int64(24 * time.Hour))
			s.refuses(s.d.RotateBackups(s.context(s.d)), keystead.ErrPartial)
		}
		if s.count(3); !s.status(s.d).LastBackup.Equal(*last) {
			s.Fatal("a short backup counts as the last")
		}
	})
	story("a damaged file is replaced, and one that has lost its label stays", func(s shelf) {
		file := s.save("bank")
		data, err := os.ReadFile(file)
		s.ok(err)
		data[len(data)/2] ^= 1
		s.ok(os.WriteFile(file, data, 0o600))
		s.has(s.rotate(), true)
		s.ok(os.WriteFile(file, data[:len(data)/2], 0o600))
		s.save("a", "b", "c")
		s.pass(40)
		s.has(file, true)
	})
	story("shows the signer until that is acknowledged, and again for new keys", func(s shelf) {
		for range 2 {
			s.reopen(s.d)
			open := s.signerNotices()
			if len(open) != 1 || !strings.Contains(open[0].What, s.listedSelf().ID[:24]) {
				s.Fatalf("the notices are %+v", open)
			}
			s.ok(s.d.Acknowledge(open[0].ID))
			if s.ok(s.d.SetBackupFolder(s.dir)); len(s.signerNotices()) > 0 {
				s.Fatal("the same folder raises the notice again")
			}
			s.ok(s.d.Renew("", passphrase, false))
		}
	})
	story("says how many edits the latest lacks", func(s shelf) {
		s.save("bank")
		s.set(s.d, "bank", "newer")
		s.set(s.d, "mail", "new")
		s.reopen(s.d)
		if lacks := s.status(s.d).BackupLacks; lacks != 2 {
			s.Fatalf("the backup lacks %d edits", lacks)
		}
		if s.rotate(); s.status(s.d).BackupLacks != 0 {
			s.Fatal("a new backup lacks edits")
		}
	})
	story("notices that the latest has been deleted, and writes another", func(s shelf) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go s.d.KeepBackups(ctx, s.dir)
		s.eventually("the first backup", func() bool { return s.status(s.d).LastBackup != nil })
		s.ok(os.Remove(s.files()[0]))
		if now := s.status(s.d); now.LastBackup != nil || now.BackupTrouble == "" {
			s.Fatalf("the last backup is of %v, and the trouble is %q", now.LastBackup, now.BackupTrouble)
		}
		time.Sleep(70 * time.Second)
		if s.count(1); s.status(s.d).BackupTrouble != "" {
			s.Fatal("the trouble outlasts the new backup")
		}
	})
	story("is not begun on an empty mount point by a new vault", func(s shelf) {
		s.save("bank")
		s.ok(errors.Join(os.Rename(s.dir, s.dir+"-away"), os.Mkdir(s.dir, 0o700)))
		s.replace(s.d)
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go s.d.KeepBackups(ctx, s.dir)
		time.Sleep(time.Minute)
		if left, _ := os.ReadDir(s.dir); len(left) > 0 || s.status(s.d).BackupTrouble == "" {
			s.Fatalf("the mount point has %v, and the trouble is %q", left, s.status(s.d).BackupTrouble)
		}
	})
	story("is due after any change, and once the latest is cut short", func(s shelf) {
		due := func(want bool) {
			if s.Helper(); s.status(s.d).BackupDue != want {
				s.Fatalf("a backup is due: %v", !want)
			}
		}
		s.save("bank")
		due(false)
		s.ok(s.d.RenameDevice("d0", "desk"))
		due(true)
		s.ok(os.Truncate(s.rotate(), 100))
		due(true)
		s.rotate()
		due(false)
	})
	story("is shared with another vault, whose files are not named", func(s shelf) {
		other := s.create("other")
		s.ok(errors.Join(other.SetBackupFolder(s.dir), other.RotateBackups(s.context(other))))
		file := s.save("bank")
		written, err := s.d.WrittenFiles()
		if s.ok(err); len(written) != 1 || written[0].Path != file {
			s.Fatalf("the files are %v", written)
		}
	})
	story("is still named once another has been set", func(s shelf) {
		file := s.save("bank")
		s.ok(errors.Join(s.d.SetBackupFolder(s.dir+"-next"), s.d.SetBackupFolder("")))
		written, err := s.d.WrittenFiles()
		if s.ok(err); len(written) != 1 || written[0].Path != file {
			s.Fatalf("the files are %v", written)
		}
	})
	story("an export that was kept is never covered", func(s shelf) {
		s.ok(s.d.NoteFile(keystead.WrittenFile{Path: "/vault.earlier.json", Kept: true}))
		written, err := s.d.WrittenFiles()
		if s.ok(err); len(written) != 1 || written[0].Covered {
			s.Fatalf("the files are %v", written)
		}
	})
	story("leaves a copy that the owner has made there", func(s shelf) {
		file := s.save("bank")
		own := strings.TrimSuffix(file, ".backup") + " (keep).backup"
		s.ok(os.Link(file, own))
		s.save("a", "b", "c")
		s.pass(35)
		s.has(file, false)
		s.has(own, true)
	})
	for _, wrong := range []int64{-400, 400} {
		story(fmt.Sprintf("is not aged by starts whose date is off by %d days", wrong), func(s shelf) {
			before := s.save("bank")
			s.purge(s.d, "bank")
			s.save("a", "b", "c")
			for range 40 {
				for _, days := range []int64{wrong, -wrong} {
					s.ahead.Add(days * int64(24*time.Hour))
					s.rotate()
				}
			}
			s.has(before, true)
			s.pass(34)
			s.has(before, false)
		})
	}
	story("makes room after a short backup, though no whole one can be written", func(s shelf) {
		first := s.save("a")
		s.pass(1)
		s.save("b", "c")
		s.ok(s.d.Close())
		smallDisk(s.d, reserve)
		s.reopen(s.d)
		s.d.Connect()
		other := s.pair(s.d, s.blank(), "d1")
		s.attach(other, "a", 1<<20)
		s.eventually("the lack of room", func() bool { return s.status(s.d).NoRoom })
		for range 33 {
			s.ahead.Add(int64(24 * time.Hour))
			s.refuses(s.d.RotateBackups(s.context(s.d)), keystead.ErrPartial)
		}
		s.has(first, true)
		s.ok(s.d.Close())
		smallDisk(s.d, 1<<30)
		s.reopen(s.d)
		s.d.Connect()
		s.eventually("the attachment", func() bool { return s.status(s.d).MissingChunks == 0 })
		ended, cancel := context.WithCancel(context.Background())
		cancel() // The write then fails, as on a full disk.
		s.refuses(s.d.RotateBackups(ended), context.Canceled)
		s.has(first, false)
	})
	story("follows changes by itself, and waits for a disk that is not mounted", func(s shelf) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go s.d.KeepBackups(ctx, s.dir)
		s.eventually("the first backup", func() bool { return s.status(s.d).LastBackup != nil })
		s.ok(errors.Join(os.Rename(s.dir, s.dir+"-away"), os.Mkdir(s.dir, 0o700)))
		s.set(s.d, "bank", "one")
		s.eventually("the trouble", func() bool { return strings.Contains(s.status(s.d).BackupTrouble, "mounted") })
		time.Sleep(8 * time.Second) // The status says so at once, and a pass fails once the pause has ended.
		s.count(0)
		s.ok(errors.Join(os.Remove(s.dir), os.Rename(s.dir+"-away", s.dir)))
		s.eventually("the next backup", func() bool { return s.status(s.d).BackupTrouble == "" })
		s.count(2)

		// Locked, it thins nothing, so the files count the backups. Pauses of 5, 10, 20, 40 and 80 s leave room for four more.
		for i := range 24 {
			s.ok(s.d.Unlock(passphrase))
			s.set(s.d, "bank", strings.Repeat("x", i+1))
			s.d.Lock()
			time.Sleep(10 * time.Second)
		}
		s.count(6)
	})
}

func (s shelf) listedSelf() keystead.Device {
	all := s.status(s.d).Devices
	return all[slices.IndexFunc(all, func(d keystead.Device) bool { return d.Self })]
}
