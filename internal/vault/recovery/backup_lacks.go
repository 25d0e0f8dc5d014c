package recovery

import (
	"errors"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/status"
)

// A recovery drops all that the writer knew of its peers. So the writer notes what it lacked, in an entry that its signature covers.

var lacksKey = []byte("backup lacks")

type noted struct {
	Reason status.Reason   `cbor:"1,keyasint"`
	Device format.DeviceID `cbor:"2,keyasint"`
	Count  uint32          `cbor:"3,keyasint,omitempty"`
}

const (
	// maxNoted leaves room for every peer, every device that waits for approval, and each other reason.
	maxNoted = 2*format.MaxMembers + 64
	maxCount = 1<<31 - 1
)

var errLacks = errors.New("the backup's note of what it lacks is malformed")

func encodeLacks(lacks []status.Lack) []byte {
	all := make([]noted, len(lacks))
	for i, l := range lacks {
		all[i] = noted{l.Reason, l.Device, uint32(min(l.Count, maxCount))}
	}
	return format.Encode(all)
}

func decodeLacks(data []byte) (lacks []status.Lack, err error) {
	var all []noted
	if format.Decode(data, &all) != nil || len(all) > maxNoted {
		return nil, errLacks
	}
	for _, n := range all {
		lacks = append(lacks, status.Lack{Reason: n.Reason, Device: n.Device, Count: int(min(n.Count, maxCount))})
	}
	return lacks, nil
}

// Noting returns a store with that entry added.
func Noting(d Scanner, lacks []status.Lack) Scanner { return adding{d, lacksKey, encodeLacks(lacks)} }

// WriterLacked returns what the writer of the backup that was just loaded knew that it lacked.
// One of an earlier release has no such note, and shows only whether its writer was restored.
func (au *Auditor) WriterLacked() ([]status.Lack, error) {
	data, err := au.tx.Stored().Get(kv.Meta, lacksKey)
	if err != nil {
		return nil, err
	}
	if data != nil {
		au.tx.Put(kv.Meta, lacksKey, nil)
		return decodeLacks(data)
	}
	var writer local.Standing
	if data, err = au.tx.Stored().Get(kv.Meta, local.StateKey); err == nil && format.Decode(data, &writer) == nil && writer.Restored != 0 {
		return []status.Lack{{Reason: status.Restored}}, nil
	}
	return nil, err
}

// TakeLeftNote returns, once, what the backup lacked from which an earlier release recovered this store, leaving its note unread.
func (au *Auditor) TakeLeftNote() (lacks []status.Lack) {
	if data := au.tx.Optional(lacksKey); data != nil {
		if lacks, _ = decodeLacks(data); lacks != nil {
			au.tx.Put(kv.Meta, lacksKey, nil)
		}
	}
	return lacks
}
