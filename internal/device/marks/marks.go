// Package marks keeps the second copy of the head, outside a device's folder, to expose a store that was swapped or put back.
//
// The second copy of the head is kept twice. Each folder has its own, which no other folder writes, so nothing that is done
// with a copy can lower it. The device has one too, for a store that is put back under another path. That one only rises:
// in history, or in its counter when a restored folder goes on with less history than it had.
// A copy that is merely opened raises its counter, so a folder with a mark of its own heeds only the device's history.
package marks

import (
	"errors"
	"log/slog"
	"path/filepath"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
)

// Keeper has the marks of one folder. Its device's lock guards it.
type Keeper struct {
	files  storage.Marks
	dir    string
	logger *slog.Logger
	tenant format.DeviceID // the device that the marks name as this folder's
	failed bool            // a mark could not be written, and that has been logged
}

// New returns the keeper of the marks for the device in dir.
func New(files storage.Marks, dir string, logger *slog.Logger) *Keeper {
	return &Keeper{files: files, dir: dir, logger: logger}
}

func (k *Keeper) path() []byte {
	path, err := filepath.Abs(k.dir)
	if err != nil {
		path = k.dir
	}
	return []byte(path)
}

func markName(label string, parts ...[]byte) format.DeviceID {
	sum := format.Sum(label, parts...)
	return format.DeviceID(sum[:])
}

func (k *Keeper) ownMarkName(id format.DeviceID) format.DeviceID {
	return markName("own mark", id[:], k.path())
}

// further reports whether one of a device's marks shows more history than another. Its successor's is past all of its own.
func further(id format.DeviceID, a, b kv.Mark) bool {
	switch {
	case a == kv.Mark{} || b == kv.Mark{}:
		return a != kv.Mark{}
	case a.Device != b.Device:
		return b.Device == id
	}
	return a.Pos > b.Pos
}

// wentAside reports whether the device has gone on in another folder since a folder's own mark, with no more history.
// Only storing history takes the device's mark off a branch, so a copy that is merely read cannot cause this.
func wentAside(shared, own kv.Mark) bool {
	return shared.Device == own.Device && shared.Counter > own.Counter && shared.Pos <= own.Pos && shared.Head != own.Head
}

// wasOnceAt reports whether a mark shows only a store's own past. An earlier release leaves such a one when it reads a copy.
func wasOnceAt(c *core.Core, m kv.Mark) bool { return c.Replica.Graph().HeadAt(m.Pos) == m.Head }

// Check compares a store that has just been opened with all that is kept outside its folder.
func (k *Keeper) Check(c *core.Core, driver core.Driver) {
	id := c.Replica.ID()
	c.CheckMark(driver)
	if own, shared := k.Read(id), k.files.Read(id); further(id, shared, own) || wentAside(shared, own) && !wasOnceAt(c, shared) {
		c.Replica.Rollback.CompareOnce(shared)
	}
	k.checkTenant(c)
}

// Read returns this folder's own mark for a device.
func (k *Keeper) Read(id format.DeviceID) kv.Mark { return k.files.Read(k.ownMarkName(id)) }

// leads reports whether this folder's new mark is to be the device's too. Most commits store history, and so need no look at the folder's last mark.
func (k *Keeper) leads(id format.DeviceID, mark, shared kv.Mark) bool {
	if further(id, mark, shared) {
		return true
	}
	if mark.Counter <= shared.Counter || mark.Device != shared.Device {
		return false
	}
	// A copy that is only read raises its counter too, which must not make the live folder look old once that is moved.
	own := k.Read(id)
	level := own == shared && mark.Pos == shared.Pos && mark.Head == shared.Head
	goesOn := own != (kv.Mark{}) && further(id, mark, own) // This folder has stored history since its last mark.
	return level || goesOn
}

// writeMark follows a commit, so any alarm that Check raised is on disk.
func (k *Keeper) writeMark(id format.DeviceID, mark kv.Mark) error {
	latest := k.leads(id, mark, k.files.Read(id))
	err := k.files.Write(k.ownMarkName(id), mark)
	if latest {
		err = errors.Join(err, k.files.Write(id, mark))
	}
	return err
}

// folderID names this vault in this folder among the marks. That mark says which device the folder last
// held, and so outlasts a change of identity that the new store has no part in, such as pairing again.
func (k *Keeper) folderID(c *core.Core) format.DeviceID {
	vault := c.Replica.Vault()
	return markName("folder", vault[:], k.path())
}

func (k *Keeper) checkTenant(c *core.Core) {
	if last := k.files.Read(k.folderID(c)); last != (kv.Mark{}) {
		k.tenant = last.Device
		c.Replica.Rollback.CompareTenant(last.Device)
	}
}

// Write keeps a mark, and logs the first failure: the device works on without.
func (k *Keeper) Write(c *core.Core, id format.DeviceID, mark kv.Mark) {
	err := k.writeMark(id, mark)
	if err == nil && mark.Device != k.tenant {
		k.tenant, err = mark.Device, k.NameTenant(c, mark)
	}
	if err != nil && !k.failed {
		k.failed = true
		k.logger.Warn("cannot keep the second copy of the head", "error", err)
	}
}

// NameTenant notes which device the folder is about to hold.
func (k *Keeper) NameTenant(c *core.Core, mark kv.Mark) error {
	return k.files.Write(k.folderID(c), mark)
}

// Tickets returns the file of this folder's tickets, which is kept beside its marks.
func (k *Keeper) Tickets(key crypt.Secret) storage.Tickets {
	return k.files.Tickets(markName("tickets", k.path()), key)
}
