package mailbox

import (
	"net/netip"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// crumbs is as many parts as a slot takes, of one byte each.
func crumbs() (parts []wire.Part) {
	for id := range wire.MaxParts {
		parts = append(parts, newPart(id, 1))
	}
	return parts
}

func TestRewritingALargeIndexCountsAgainstTheByteRate(t *testing.T) {
	const rate, burst, checkIns = 1 << 20, 2 * time.Second, 9
	s := open(t, newDisk(vfs.NewMem()), Config{})
	for device := 1; device < wire.MaxSlots; device++ {
		accepted(t, s.Serve(client{box: testBox}, deposit(testBox, device, 1, 10, crumbs()...)))
	}
	srv, err := server.New(server.Config{Key: serverKey, Handler: s, Limits: server.Limits{ByteRate: rate}})
	must(t, err)
	defer srv.Close()
	ln, err := server.Listen(t.Context(), "127.0.0.1:0")
	must(t, err)
	go func() { _ = srv.Serve(ln) }()
	c, err := transport.Dialer{}.Connect(t.Context(), wire.Server{Addr: ln.Addr().String(), Key: serverName}, testBox)
	must(t, err)
	defer c.Close()

	begin := time.Now()
	for counter := range uint64(checkIns) {
		_, err := c.Write(wire.Append(nil, deposit(testBox, 0, counter+1, 10)))
		must(t, err)
		reply, err := wire.Read(c)
		must(t, err)
		accepted(t, reply)
	}
	const written = (checkIns - 1) * (wire.MaxSlots - 1) * wire.MaxParts * partSize
	if took, least := time.Since(begin), written*time.Second/rate-burst; took < least {
		t.Errorf("took %v, want at least %v", took, least)
	}
}

func TestTinyPartsCountForTheSpaceThatTheyTake(t *testing.T) {
	const allowance = 200_000
	s := open(t, newDisk(vfs.NewMem()), Config{BytesPerSource: allowance})
	c := client{source: server.SourceOf(netip.MustParseAddr("192.0.2.1"))}
	for ; ; c.box[0]++ {
		if _, full := s.Serve(c, deposit(c.box, 1, 1, baseHead, crumbs()...)).(*wire.Refusal); full {
			break
		}
	}
	must(t, s.store.db.Flush())
	if used := s.store.db.Metrics().Table.Local.LiveSize; used < allowance/2 || used > allowance*11/10 {
		t.Errorf("an address that may add %d bytes added %d", allowance, used)
	}
}
