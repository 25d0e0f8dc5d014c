package pairing

import "slices"

// A head start is the vault, sent right behind the welcome by every connection of the pairing. Those are open already,
// and together they gather speed sooner than one. It only saves time: the newcomer fetches whatever does not come.
// journal/a-head-start.md has the trials.
const (
	// LeastHeadStart is what one connection brings in its first two round trips, and MostHeadStart half of what a relay queues for one.
	LeastHeadStart, MostHeadStart = 48 << 10, 2 << 20
	// partSize lets a part come each second or two on a link of 256 kbit/s, though five connections share that.
	partSize = 8 << 10
	// maxEnvelopes and MaxParts leave room for what sealing adds.
	maxEnvelopes = 64
	MaxParts     = MostHeadStart/partSize + 2*maxEnvelopes
)

// Part is some of an envelope of a head start.
type Part struct {
	_               struct{} `cbor:",toarray"`
	Envelope, Index uint16
	Data            []byte
}

// Cut returns the parts of some envelopes, and how many each has.
func Cut(envelopes [][]byte) (parts []*Part, counts []uint16) {
	for i, envelope := range envelopes {
		counts = append(counts, 0)
		for data := range slices.Chunk(envelope, partSize) {
			parts = append(parts, &Part{Envelope: uint16(i), Index: counts[i], Data: data})
			counts[i]++
		}
	}
	return parts, counts
}

// Assembly puts envelopes together from parts that come in any order.
type Assembly struct {
	parts [][][]byte // by envelope and index
	next  int
}

// Assemble awaits the parts that a welcome has counted, or none if those are too many.
func Assemble(counts []uint16) *Assembly {
	a, total := new(Assembly), 0
	for _, n := range counts {
		if total += int(n); n == 0 || total > MaxParts {
			return new(Assembly)
		}
		a.parts = append(a.parts, make([][]byte, n))
	}
	return a
}

// Done reports whether Add has returned every envelope.
func (a *Assembly) Done() bool { return a.next == len(a.parts) }

// Add reports whether a part was awaited, and returns the envelopes whose turn has now come.
func (a *Assembly) Add(p *Part) (whole [][]byte, awaited bool) {
	if int(p.Envelope) >= len(a.parts) || int(p.Index) >= len(a.parts[p.Envelope]) || a.parts[p.Envelope][p.Index] != nil || len(p.Data) == 0 || len(p.Data) > partSize {
		return nil, false
	}
	a.parts[p.Envelope][p.Index] = p.Data
	for ; !a.Done() && !slices.ContainsFunc(a.parts[a.next], func(data []byte) bool { return data == nil }); a.next++ {
		whole, a.parts[a.next] = append(whole, slices.Concat(a.parts[a.next]...)), nil
	}
	return whole, true
}
