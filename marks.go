package keystead

import (
	"errors"
	"path/filepath"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
)

// A device has one second copy of its head, so that a store is checked against it wherever that is put back. But a copy of
// the folder that is only opened writes there too, with a higher counter, and the live folder would seem rolled back. So
// a folder that takes the mark over sets the last one aside, and that still holds for its owner while the other stores no more history.

// place names the folder among the marks.
func (v *Vault) place() format.DeviceID { return markName("place", v.path()) }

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

// writerName is that of the mark whose Device is the place that wrote a device's mark last. Earlier releases wrote none.
func writerName(id format.DeviceID) format.DeviceID { return markName("mark writer", id[:]) }

func asideName(id, place format.DeviceID) format.DeviceID {
	return markName("mark aside", id[:], place[:])
}

func (v *Vault) readMark(id format.DeviceID) kv.Mark {
	latest, writer := v.marks.Read(id), v.marks.Read(writerName(id))
	if writer == (kv.Mark{}) || writer.Device == v.place() {
		return latest
	}
	own := v.marks.Read(asideName(id, v.place()))
	if own == (kv.Mark{}) {
		own = v.marks.Read(asideName(id, format.DeviceID{}))
	}
	if own.Device == latest.Device && (latest.Pos < own.Pos || latest.Pos == own.Pos && latest.Head == own.Head) {
		return own
	}
	return latest
}

func (v *Vault) writeMark(id format.DeviceID, mark kv.Mark) (err error) {
	if v.marking != id {
		err = v.takeOverMark(id)
		v.marking = id
	}
	return errors.Join(err, v.marks.Write(id, mark))
}

func (v *Vault) takeOverMark(id format.DeviceID) error {
	last, writer := v.marks.Read(id), v.marks.Read(writerName(id)).Device
	if writer == v.place() {
		return nil
	}
	if last != (kv.Mark{}) {
		if err := v.marks.Write(asideName(id, writer), last); err != nil {
			return err
		}
	}
	return v.marks.Write(writerName(id), kv.Mark{Version: kv.MarkVersion, Device: v.place()})
}
