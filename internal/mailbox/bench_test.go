package mailbox

import (
	"testing"

	"keystead.example/keystead/internal/wire"
)

// BenchmarkUpload is one device depositing an attachment, on a real disk.
func BenchmarkUpload(b *testing.B) {
	s, err := Open(Config{Dir: b.TempDir(), Key: serverKey})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	part := newPart(1, wire.MaxData)
	b.SetBytes(wire.MaxData)
	for i := 0; b.Loop(); i++ {
		box := wire.Name{byte(i)}
		if reply := accepted(b, s.Serve(client{box: box}, deposit(box, 1, uint64(i), 800, part))); len(reply.Missing) > 0 {
			b.Fatal("the part was not taken")
		}
	}
}
