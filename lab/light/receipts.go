package light

import (
	"bytes"

	"keystead.example/keystead/internal/proto/wire"
)

// receipts keeps those of one honest mailbox until the run is over. Checking their signatures is a third of a light
// device's work, which would be taken from the servers and the real devices. They are kept as bytes, which the collector need not scan.
type receipts struct{ pages [][]byte }

const receiptPage = 64 << 10

func (rs *receipts) keep(r *wire.Receipt) {
	if n := len(rs.pages); n == 0 || len(rs.pages[n-1]) > receiptPage*15/16 {
		rs.pages = append(rs.pages, make([]byte, 0, receiptPage))
	}
	page := &rs.pages[len(rs.pages)-1]
	*page = append(*page, r.Index, byte(len(r.Path)))
	for i := range r.Path {
		*page = append(*page, r.Path[i][:]...)
	}
	*page = wire.Append(*page, &wire.CheckedIn{Receipt: *r})
}

// verify counts the receipts, and those among them that the key has not signed. It forgets them.
func (rs *receipts) verify(key wire.Key) (all, unsigned int) {
	for _, page := range rs.pages {
		for rest := bytes.NewBuffer(page); rest.Len() > 0; all++ {
			index, path := rest.Next(1)[0], make([][32]byte, rest.Next(1)[0])
			for i := range path {
				path[i] = [32]byte(rest.Next(32))
			}
			m, _ := wire.Read(rest) // An error leaves nil.
			reply, ok := m.(*wire.CheckedIn)
			if ok {
				reply.Receipt.Index, reply.Receipt.Path = index, path
			}
			if !ok || !reply.Receipt.Verify(key) {
				unsigned++
			}
		}
	}
	rs.pages = nil
	return all, unsigned
}
