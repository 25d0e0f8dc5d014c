package mailbox

import (
	"context"
	"errors"

	"keystead.example/keystead/internal/host/sleep"
)

// To open for writing, Pebble turns its logs into tables. A disk with no room for that gets a life that only reads.

// startRoom is what a start writes besides those tables, with a wide margin.
const startRoom = 4 << 20

// errRoomAgain ends a life that only reads.
var errRoomAgain = errors.New("the disk has room again")

// cramped reports whether there is a store, on a disk that takes no deposits and has too little room to open it for writing.
// With more than that it is opened so, since expiry may free what it needs.
func (s *Service) cramped() bool {
	logs := sizeOf(s.disk, s.dir, ".log")
	disk, err := s.disk.GetDiskUsage(s.dir)
	u := usage{free: int64(disk.AvailBytes), size: int64(disk.TotalBytes)}
	return err == nil && logs > 0 && u.free < logs+startRoom && !u.room(s.config.MaxDisk).Write
}

func (s *Service) awaitRoom(ctx context.Context) {
	s.log.Warn("the disk is full, so the mailbox only serves what it holds until some space is freed")
	for sleep.For(ctx, measureEvery) == nil {
		if !s.cramped() {
			s.store.stop(errRoomAgain)
			return
		}
	}
}

// resume opens the same store again, and calls back the devices whose deposits were refused.
func (s *Service) resume() error {
	if err := s.endLife(); err != nil {
		return err
	}
	return s.admit(s.begin())
}
