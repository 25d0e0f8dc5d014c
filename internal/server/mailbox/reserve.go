package mailbox

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// What is stored cannot be taken back from whoever has the most, so the last of an address's
// allowance is kept for its vaults that hold little.
const (
	// modestShare is the part of a day's allowance that a box may fill from the reserve: 2.5 MiB by default.
	modestShare = 512
	// editShare is likewise for small parts alone, which is what passwords are: 80 KiB by default.
	editShare = 16384
	// lastEdits is the bytes of small parts that a box may come to hold on a disk that takes no bulk data.
	lastEdits = 128 << 10
	// lastEditSize admits a login there, but no long note or import. All vaults share that room, and their heads need it too.
	lastEditSize = 4 << 10
)

// roomFor returns what a request from source may add to a box, whose lock the caller holds.
func (s *Service) roomFor(d *draft, box wire.Name, source server.Source, request wire.Message) Room {
	disk, now := s.room(), time.Since(s.started)
	if bringsOnly(request, lastEditSize) && disk.Parts < lastEdits {
		_, edits := d.partsIn(box)
		disk.Parts = max(disk.Parts, min(disk.Head, lastEdits-edits))
	}
	if source.Exempt() {
		return disk
	}
	room := s.sources.limit(now, source, disk)
	if room.AddressBytes && room.Parts < wire.MaxData {
		all, edits := d.partsIn(box)
		room.Parts = max(room.Parts, min(disk.Parts, s.sources.reserve(now, source, float64(all), float64(edits), bringsOnly(request, wire.MaxBacklogPart))))
	}
	return room
}

// partsIn returns the bytes of a box's parts, and of the small ones among them.
func (d *draft) partsIn(box wire.Name) (all, edits int) {
	x, err := d.load(box)
	if err != nil { // That fails the request itself.
		return 0, 0
	}
	for i := range x.slots {
		for _, p := range x.slots[i].parts {
			size := p.size + partOverhead
			if all += size; p.size <= wire.MaxBacklogPart {
				edits += size
			}
		}
	}
	return all, edits
}

// bringsOnly reports whether a request is a check-in with no part above a size.
func bringsOnly(request wire.Message, size int) bool {
	c, ok := request.(*wire.CheckIn)
	return ok && !slices.ContainsFunc(c.Upload, func(p wire.Part) bool { return len(p.Data) > size })
}

// reserve returns the bytes of parts that addr may add to a box although its allowance for parts is used up.
// A small box may go on to seven eighths of the allowance. Edits may overdraw it by a day, which takes thousands of vaults.
func (a *allowances) reserve(now time.Duration, addr server.Source, all, edits float64, onlyEdits bool) int {
	a.mu.Lock()
	spent := a.spent(now, addr)
	a.mu.Unlock()
	room := min(a.bytes*7/8-spent.bytes, a.bytes/modestShare-all)
	if onlyEdits {
		room = max(room, min(2*a.bytes-spent.bytes, a.bytes/editShare-edits))
	}
	return clampRoom(int64(room))
}
