package recovery

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// BackupMade describes a whole backup.
type BackupMade struct {
	// By is its writer. A store that is recovered from a later backup inherits the note, but may not have that file.
	By   format.DeviceID `cbor:"1,keyasint"`
	Head format.Hash     `cbor:"2,keyasint"`
	Time int64           `cbor:"3,keyasint"` // in milliseconds
}

var latestKey = []byte("latest backup")

// goodFor is how long a backup will do while the vault goes on changing. To ask at each edit would teach the owner not to look.
const goodFor = 30 * 24 * time.Hour

// NoteMade remembers a backup for HasRecent.
func (au *Auditor) NoteMade(m BackupMade) { au.tx.Put(kv.Meta, latestKey, format.Encode(m)) }

// HasRecent reports whether this device has noted a backup that has all of the history, or is recent.
func (au *Auditor) HasRecent(now time.Time) bool {
	var m BackupMade
	if data := au.tx.Optional(latestKey); data == nil || format.DecodeStored(data, &m) != nil || m.By != au.local.ID {
		return false
	}
	return m.Head == au.local.Graph.Head() || now.Sub(time.UnixMilli(m.Time)).Abs() < goodFor
}
