package store

import (
	"math"
	"testing"

	"keystead.example/keystead/internal/host/storage"
)

func TestRoomLeavesAReserve(t *testing.T) {
	const miB, giB = 1 << 20, 1 << 30
	for what, c := range map[string]struct {
		measures
		want int64
	}{
		"a tiny disk":         {measures{disk: storage.Space{Free: 39 * miB, Total: 40 * miB}}, 31 * miB},
		"a memory stick":      {measures{disk: storage.Space{Free: 500 * miB, Total: 2000 * miB}}, 400 * miB},
		"a large disk":        {measures{disk: storage.Space{Free: giB, Total: 500 * giB}}, 768 * miB},
		"a nearly full one":   {measures{disk: storage.Space{Free: 200 * miB, Total: 500 * giB}}, 0},
		"an unknown one":      {measures{}, math.MaxInt64},
		"32 bits":             {measures{disk: storage.Space{Free: 50 * giB, Total: 64 * giB}, addressBits: 32, used: 800 * miB}, 96 * miB},
		"32 bits, past it":    {measures{disk: storage.Space{Free: 50 * giB, Total: 64 * giB}, addressBits: 32, used: giB}, 0},
		"no room to double":   {measures{disk: storage.Space{Free: 700 * miB, Total: 64 * giB}, used: 500 * miB, allotted: 512 * miB}, 4 * miB},
		"room to double once": {measures{disk: storage.Space{Free: giB, Total: 64 * giB}, used: 500 * miB, allotted: 512 * miB}, 516 * miB},
	} {
		if got := c.room(); got != c.want {
			t.Errorf("%s has room for %d, want %d", what, got, c.want)
		}
	}
}

func TestRoomFollowsTheDisk(t *testing.T) {
	s := fresh(t)
	if disk := diskSpace(s.folder.dir); disk.Free <= 0 || disk.Free > disk.Total {
		t.Errorf("this disk is said to have %+v", disk)
	}
	s.folder.Space = func(string) storage.Space {
		return storage.Space{Free: storage.LeastReserve + 5, Total: 2 * storage.LeastReserve}
	}
	if got := s.Room(); got > 5 {
		t.Errorf("there is room for %d", got)
	}
}
