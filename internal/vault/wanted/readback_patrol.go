package wanted

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
)

// A chunk that nobody reads could rot on one device after another, until no sound copy is left. So each device reads all
// of its chunks in rounds, a stretch at a time.

const (
	// patrolEvery is the time from the end of one round to the next.
	patrolEvery = 7 * local.Day
	// A stretch holds up the device for some 10 ms.
	stretchBytes = 8 << 20
	stretchPause = time.Second
)

// StoredPatrol is this package's share of the stored state. It is worth no write of its own: to lose it only repeats a stretch.
type StoredPatrol struct {
	// Patrolled is when the last stretch was read.
	Patrolled int64 `cbor:"740,keyasint,omitempty"`
	// PatrolFrom is the least hash that this round has yet to read. It is nil between rounds.
	PatrolFrom *format.Hash `cbor:"741,keyasint,omitempty"`
	// RotFound is when a chunk was last found to have rotted.
	RotFound int64 `cbor:"742,keyasint,omitempty"`
}

// PatrolDue reports whether it is time for the next stretch. A clock that is set back does not put that off.
func (rd *Readback) PatrolDue() bool {
	pause := patrolEvery
	if rd.state.PatrolFrom != nil {
		pause = stretchPause
	}
	return rd.state.Patrolled != 0 && rd.apartFrom(rd.state.Patrolled) >= pause
}

func (rd *Readback) apartFrom(wall int64) time.Duration {
	return time.UnixMilli(rd.local.Wall).Sub(time.UnixMilli(wall)).Abs()
}

// Patrol reads the next stretch, if that is due.
func (rd *Readback) Patrol() {
	if rd.state.Patrolled == 0 {
		rd.state.Patrolled = rd.local.Wall
	}
	if !rd.PatrolDue() {
		return
	}
	left := rd.Stored()
	if from := rd.state.PatrolFrom; from != nil {
		left = slices.DeleteFunc(left, func(h format.Hash) bool { return h.Compare(*from) < 0 })
	}
	count := 0
	for size := 0; count < len(left) && size < stretchBytes; count++ {
		size += rd.chunks.Size(left[count])
	}
	if rd.state.Patrolled, rd.state.PatrolFrom = rd.local.Wall, nil; count < len(left) {
		rd.state.PatrolFrom = new(left[count])
	}
	rd.Check(left[:count])
}

// HasFreshRot reports whether a chunk has rotted, and peers have had less than a day to send it again.
func (rd *Readback) HasFreshRot() bool {
	return rd.chunks.HasRot() && rd.apartFrom(rd.state.RotFound) < local.Day
}
