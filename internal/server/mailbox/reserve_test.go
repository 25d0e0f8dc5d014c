package mailbox

import (
	"net/netip"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func TestGreedyVaultsLeaveTheirNeighboursSomeOfTheAllowance(t *testing.T) {
	const allowance = 32 << 20 // a fortieth of the default
	s := open(t, newDisk(vfs.NewMem()), Config{BytesPerSource: allowance})
	takes := func(vault byte, device int, size int) bool {
		c := client{box: wire.Name{vault}, source: server.SourceOf(netip.MustParseAddr("192.0.2.1"))}
		reply, ok := s.Serve(c, deposit(c.box, device, 1, 800, newPart(1, size))).(*wire.CheckedIn)
		return ok && len(reply.Missing) == 0
	}
	const large, small = 200, 201
	if !takes(large, 1, wire.MaxData) {
		t.Fatal("no room at the start")
	}
	taken := 0
	for device := range 40 {
		for vault := range byte(8) {
			if size := wire.MaxData >> (device / 4); takes(vault, device, size) {
				taken += size
			}
		}
	}
	if taken < allowance*2/3 || taken > allowance*3/4 {
		t.Errorf("they took %d bytes", taken)
	}
	if takes(large, 2, 1e6/40) || !takes(small, 1, 1e6/40) {
		t.Error("the reserve is not for the vault that holds little")
	}
	if !takes(large, 3, 700) {
		t.Error("a password was refused")
	}
}

func TestTheAddressesOfAnIPv6SiteShareOneAllowance(t *testing.T) {
	s := open(t, newDisk(vfs.NewMem()), Config{BoxesPerSource: 1})
	from := func(addr string, vault byte) wire.Message {
		return s.Serve(client{box: wire.Name{vault}, source: server.SourceOf(netip.MustParseAddr(addr))}, deposit(wire.Name{vault}, 1, 1, 800))
	}
	accepted(t, from("2001:db8:1:1::1", 1))
	refused(t, from("2001:db8:1:2::1", 2), wire.RefusedFull)
	accepted(t, from("2001:db8:2:1::1", 3))
}

func TestANearlyFullMailboxStillTakesEdits(t *testing.T) {
	for _, source := range []server.Source{{}, server.SourceOf(netip.MustParseAddr("192.0.2.1"))} {
		disk, c := newDisk(vfs.NewMem()), client{box: testBox, source: source}
		s := open(t, disk, Config{})
		accepted(t, s.Serve(c, deposit(testBox, 1, 1, 800)))
		disk.free.Store(maxReserve * 3 / 4)
		must(t, s.measure())
		takes := func(device, size int) bool {
			return len(accepted(t, s.Serve(c, deposit(testBox, device, 2, 800, newPart(1, size)))).Missing) == 0
		}
		if takes(1, lastEditSize+1) || !takes(2, 700) {
			t.Error("it took bulk data, or refused a password")
		}
		var many []wire.Part
		for i := range lastEdits/lastEditSize + 1 {
			many = append(many, newPart(i, lastEditSize))
		}
		if reply := accepted(t, s.Serve(c, deposit(testBox, 3, 1, 800, many...))); reply.Limit != wire.LimitDisk {
			t.Errorf("edits past a box's share met %q", reply.Limit)
		}
	}
}

// claiming takes what is preallocated from its disk.
type claiming struct{ testFile }

func (f claiming) Preallocate(_, length int64) error {
	f.disk.free.Add(-length)
	return nil
}

func TestANewLogDoesNotClaimTheRoomThatIsKeptForEdits(t *testing.T) {
	for free, want := range map[int64]int64{maxReserve + 5: maxReserve + 5, maxReserve + 50: maxReserve + 40} {
		disk := newDisk(vfs.NewMem())
		disk.free.Store(free)
		log := &patientFile{File: claiming{testFile{disk: disk}}, fs: &patientFS{FS: disk}}
		if must(t, log.Preallocate(0, 10)); disk.free.Load() != want {
			t.Errorf("of %d bytes, %d are left", free, disk.free.Load())
		}
	}
}
