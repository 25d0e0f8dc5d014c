package storage

import "math"

// Bulk data leaves a twentieth of the disk free, within these bounds, for records and other programs.
const (
	reserveShare               = 20
	LeastReserve, largeReserve = 8 << 20, 256 << 20
)

// Space is a disk's size in bytes, and how much of it this user may still fill. It is zero if unknown.
type Space struct{ Free, Total int64 }

// Fits reports whether some bytes do, as far as is known.
func (s Space) Fits(size int64) bool { return s.Total == 0 || s.Free >= size }

// ForBulk returns how many more bytes of attachments to take. It is negative once the reserve is in use.
func (s Space) ForBulk() int64 {
	if s.Total == 0 {
		return math.MaxInt64
	}
	return s.Free - min(max(s.Total/reserveShare, LeastReserve), largeReserve)
}

// ForAttic returns how large a new attic file may be. It may take half of what attachments leave for
// records, or a disk that is full of those could never erase a purge.
func (s Space) ForAttic() int64 {
	if s.Total == 0 {
		return math.MaxInt64
	}
	return max(s.Free-LeastReserve/2, 0)
}
