// Package rotation keeps backups in a folder. It never writes over a file, and deletes one only after reading that and a
// later one, whose labels prove that nothing goes with it. journal/backups-that-happen.md has the reasons.
package rotation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/status"
)

const (
	day = 24 * time.Hour
	// keptFor is how long a file outlasts the next one's writing. The store's age counts, and one step of the clock can add a day to that.
	keptFor = checkpoint.AtticKeptFor + day
	// alwaysKept of the latest files stay however old they are, in case the last has rotted.
	alwaysKept = 2
)

// ErrShort says that a backup was written while the device lacked something.
var ErrShort = errors.New("this device lacks something, so its latest backup is short, and replaces no other")

// Keeper keeps one device's backups.
type Keeper struct {
	driver *driver.Driver
	// running is held through a pass.
	running sync.Mutex
	// looking holds a token while Look waits for the disk.
	looking chan struct{}
	// The driver's lock guards the rest.
	last    pass
	trouble string // as in the store, which cannot take it if it shares the full disk
}

// pass is one look at the folder.
type pass struct {
	recovery.Rotation
	self    format.DeviceID
	signers map[format.DeviceID]bool
	home    crypt.Secret
	// own is the device's label as it began, and age the store's.
	own   recovery.Inventory
	age   int64
	lacks bool
	size  int64 // of the file that it wrote
}

// New returns a device's Keeper.
func New(d *driver.Driver) *Keeper { return &Keeper{driver: d, looking: make(chan struct{}, 1)} }

// Trouble says why the last pass failed, if it did. It needs the driver's lock.
func (k *Keeper) Trouble(kept recovery.Rotation) string {
	if k.trouble != "" && k.last.Folder == kept.Folder {
		return k.trouble
	}
	return kept.Trouble
}

// Pass writes a backup, unless the latest in the folder is intact and has all that the device has, and deletes those whose time is up.
func (k *Keeper) Pass(ctx context.Context) error {
	k.running.Lock()
	defer k.running.Unlock()
	var p pass
	err := k.driver.View(func(c *core.Core) error {
		r := c.Replica
		r.Tick()
		p = pass{
			Rotation: r.Auditor.Rotation(), self: r.ID(), signers: r.Roster().Machine(r.Self()), home: r.Places.HomeSecret(),
			own: r.Inventory(), age: r.Timeline.Age(), lacks: len(status.OfBackup(c.Lacks())) > 0,
		}
		return nil
	})
	if err != nil || p.Folder == "" {
		return err
	}
	if err = k.run(ctx, &p); ctx.Err() != nil || errors.Is(err, errs.ErrClosed) {
		return errors.Join(err, ctx.Err())
	}
	if p.Trouble = ""; err != nil {
		p.Trouble = strings.ReplaceAll(err.Error(), "\n", "; ")
	}
	return errors.Join(err, k.driver.Do(func(c *core.Core) error {
		k.last, k.trouble = p, p.Trouble
		c.Replica.NoteBackups(p.Rotation)
		return nil
	}))
}

func (k *Keeper) run(ctx context.Context, p *pass) error {
	device := k.driver.Options().Dir
	if err := checkFolder(p.Rotation, device); err != nil {
		return err
	}
	p.Apart = !shareDisk(p.Folder, device)
	fuller, err := k.takeStock(p)
	if err != nil {
		return err
	}
	latest, found := p.readOwn(len(p.Files) - 1)
	if !found || !latest.Equal(p.own) || p.isShort() != p.lacks || !p.lacks && p.Latest == "" {
		err = k.write(ctx, p)
	} else if p.lacks {
		err = ErrShort
	}
	// On a full disk this may make room for the next try.
	return errors.Join(err, k.prune(p), fuller)
}

func (p *pass) path(i int) string { return filepath.Join(p.Folder, p.Files[i].Name) }

func (p *pass) isShort() bool { return strings.HasSuffix(p.Files[len(p.Files)-1].Name, short) }

// readOwn reads one of the files, and finds nothing unless that is as this store wrote it.
func (p *pass) readOwn(i int) (recovery.Inventory, bool) {
	if i < 0 {
		return recovery.Inventory{}, false
	}
	label, sum, found := read(p.path(i), p.home)
	return label, found && sum == p.Files[i].Sum
}

// takeStock makes the notes match the folder. A file that they lack was written by a disk that has since been put back, or by
// a copy. While it has more than this device it gets no note, so that each pass says so, and none deletes it.
func (k *Keeper) takeStock(p *pass) (fuller, err error) {
	names, err := list(p.Folder, p.signers)
	if err != nil {
		return nil, err
	}
	p.Files = slices.DeleteFunc(p.Files, func(f recovery.Rotated) bool { return !slices.Contains(names, f.Name) })
	if p.Latest != "" && !slices.Contains(names, p.Latest) {
		p.Last, p.Latest, p.Frontier = 0, "", nil
	}
	for _, name := range names {
		if slices.ContainsFunc(p.Files, func(f recovery.Rotated) bool { return f.Name == name }) {
			continue
		}
		path := filepath.Join(p.Folder, name)
		label, _, found := read(path, p.home)
		if found && k.holds(func(c *core.Core) bool { return c.Replica.LostWith(label).Changes }) {
			fuller = fmt.Errorf("%s has changes that this device lacks; if no sync brings them, recover from that file, or move it away", path)
		} else {
			p.Files = append(p.Files, recovery.Rotated{Name: name, Age: p.age})
		}
	}
	return fuller, nil
}

// holds is false once the device is closed.
func (k *Keeper) holds(test func(*core.Core) bool) (holds bool) {
	_ = k.driver.View(func(c *core.Core) error { holds = test(c); return nil })
	return holds
}

func (k *Keeper) write(ctx context.Context, p *pass) error {
	now := k.driver.Options().Now()
	err := p.write(ctx, newName(p.self, now), func(w io.Writer) (bool, error) {
		lacks, err := k.driver.Backup(w)
		return len(lacks) == 0, err
	})
	if err != nil {
		return fmt.Errorf("cannot write a backup in %s: %w", p.Folder, err)
	}
	if p.isShort() {
		return ErrShort
	}
	p.Last = now.UnixMilli()
	return nil
}

// prune deletes each file that the latest whole one supersedes, once the next has stood for keptFor. Until then it may be the last from before
// a purge or a removal. One that is not the last of its day goes at once, if the device can see that it is neither.
func (k *Keeper) prune(p *pass) (err error) {
	if p.lacks {
		return nil
	}
	last := len(p.Files) - 1
	for last >= 0 && strings.HasSuffix(p.Files[last].Name, short) { // The doubt has ended, and the disk may be too full for a whole one.
		last--
	}
	latest := sync.OnceValues(func() (recovery.Inventory, bool) { return p.readOwn(last) })
	var gone []string
	for i := range last + 1 - alwaysKept {
		next := p.Files[i+1]
		expired := time.Duration(p.age-next.Age)*time.Millisecond >= keptFor
		// One that has stayed for two days is not read again at each pass.
		spare := dayOf(p.Files[i].Name) == dayOf(next.Name) && time.Duration(p.age-next.Age)*time.Millisecond < 2*day && !strings.HasSuffix(next.Name, short)
		if !expired && (!spare || k.holds(func(c *core.Core) bool { return c.Replica.Author() == nil })) {
			continue
		}
		label, _, found := read(p.path(i), p.home)
		later, sound := latest()
		goes := found && sound && k.holds(func(c *core.Core) bool {
			return c.Replica.Auditor.Supersedes(c.Replica.Inventory(), later, label) && (expired || c.Replica.OnlyEditedSince(label))
		})
		if !goes {
			continue
		}
		if failure := os.Remove(p.path(i)); failure == nil {
			gone = append(gone, p.Files[i].Name)
		} else {
			err = failure
		}
	}
	p.Files = slices.DeleteFunc(p.Files, func(f recovery.Rotated) bool { return slices.Contains(gone, f.Name) })
	return err
}
