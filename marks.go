package keystead

import (
	"errors"
	"path/filepath"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
)

// The second copy of the head is kept twice. Each folder has its own, which no other folder writes, so nothing that is done
// with a copy can lower it. The device has one too, for a store that is put back under another path. That one only rises:
// in history, or in its counter when a restored folder goes on with less history than it had.
// A copy that is merely opened raises its counter, so a folder with a mark of its own heeds only the device's history.

func (v *Vault) path() []byte {
	path, err := filepath.Abs(v.options.Dir)
	if err != nil {
		path = v.options.Dir
	}
	return []byte(path)
}

func markName(label string, parts ...[]byte) format.DeviceID {
	sum := format.Sum(label, parts...)
	return format.DeviceID(sum[:])
}

func (v *Vault) ownMarkName(id format.DeviceID) format.DeviceID {
	return markName("own mark", id[:], v.path())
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

// checkMarks compares a store that has just been opened with all that is kept outside its folder.
func (v *Vault) checkMarks(c *core.Core) {
	id := c.Replica.ID()
	c.CheckMark(machine{v})
	if own, shared := v.readMark(id), v.marks.Read(id); further(id, shared, own) || wentAside(shared, own) && !wasOnceAt(c, shared) {
		c.Replica.Rollback.CompareOnce(shared)
	}
	v.checkTenant(c)
}

func (v *Vault) readMark(id format.DeviceID) kv.Mark { return v.marks.Read(v.ownMarkName(id)) }

// goesOn reports whether this folder has stored history since its last mark, which a copy that is only read does not.
func (v *Vault) goesOn(id format.DeviceID, mark kv.Mark) bool {
	own := v.marks.Read(v.ownMarkName(id))
	return own != (kv.Mark{}) && further(id, mark, own)
}

// writeMark follows a commit, so any alarm that checkMarks raised is on disk.
func (v *Vault) writeMark(id format.DeviceID, mark kv.Mark) error {
	shared := v.marks.Read(id)
	level := mark.Device == shared.Device && mark.Pos == shared.Pos && mark.Head == shared.Head
	latest := further(id, mark, shared) || mark.Counter > shared.Counter && (level || mark.Device == shared.Device && v.goesOn(id, mark))
	err := v.marks.Write(v.ownMarkName(id), mark)
	if latest {
		err = errors.Join(err, v.marks.Write(id, mark))
	}
	return err
}
