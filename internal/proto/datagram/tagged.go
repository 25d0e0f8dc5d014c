package datagram

import (
	"bytes"
	"io"
	"time"
)

// Between a gateway and a server, each datagram has a tag in front, which the server sends back with its answers.
//
//	tagged  type tag[12] datagram

// Tag tells the flows of one gateway apart, as ports do those of one address. It is opaque, and never zero. The flows
// of one client begin with the same ShareSize bytes, by which a server divides the gateway's allowance.
type Tag = [12]byte

// The sizes of what a gateway adds.
const ShareSize, TagOverhead = 4, 1 + len(Tag{})

// GatherFor is the longest that a gateway holds the answer to an ask, for the answers to a client's other asks.
const GatherFor = 150 * time.Millisecond

// AppendTagged appends a datagram with its tag. kind is TypeFromGateway or TypeToGateway.
func AppendTagged(dst []byte, kind Type, tag Tag, b []byte) []byte {
	return append(append(append(dst, byte(kind)), tag[:]...), b...)
}

// CutTag takes a tagged datagram of one kind apart.
func CutTag(kind Type, b []byte) (tag Tag, inner []byte, ok bool) {
	if len(b) <= TagOverhead || len(b) > TagOverhead+MaxSize || Type(b[0]) != kind || Tag(b[1:]) == (Tag{}) {
		return Tag{}, nil, false
	}
	return Tag(b[1:]), b[TagOverhead:], true
}

// Probe is an up of no lease. A server answers with a reset and changes nothing, so it tests a way without moving a lease there.
type Probe [LeastSize]byte

// NewProbe returns one whose answer only somebody on its way could forge.
func NewProbe(random io.Reader) *Probe {
	p := &Probe{byte(TypeUp)}
	Fill(random, p[1:])
	return p
}

// Answers reports whether b is the answer to p, which may be nil.
func (p *Probe) Answers(b []byte) bool { return p != nil && bytes.Equal(b, AppendReset(nil, p[:])) }
