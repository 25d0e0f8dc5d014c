// Package datagram carries the small frames of package wire over UDP, sealed under a key that came
// from the pinned TLS. It has both ends of the format, and no socket, clock or timer.
// docs/spec/datagrams.md gives the bytes, and the reasons for them.
//
// A device holds a Ticket for each server and channel. An Exchange makes one request with it, in as
// many tries as it takes. Each try brings a Lease, by which the device hears of news.
// A server opens requests with a Responder, and keeps no state for a ticket.
package datagram

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

// Limits of the format.
const (
	// MaxSize is the largest datagram. It fits the smallest packet that IPv6 must carry.
	MaxSize = 1232
	// MaxRequestPieces bounds the datagrams of one try, padding included, and MaxRequest its frame.
	MaxRequestPieces = 4
	MaxRequest       = MaxRequestPieces*requestCut - haveSize
	// MaxAnswerPieces bounds the datagrams of one reply, and MaxAnswer its frame.
	MaxAnswerPieces = 12
	MaxAnswer       = firstCut + (MaxAnswerPieces-1)*laterCut
	// MaxPacket bounds the data of a Packet, to fit one datagram of a lease. Those over MaxToken
	// go only one at a time: a stream of them needs congestion control, and so TLS.
	MaxToken, MaxPacket = 256, 1180

	// TicketLife is how long after its handshake a ticket and its successors are good.
	TicketLife = ticketDays * 24 * time.Hour
	// LeaseLife is how long a lease lasts after a request or an ask.
	LeaseLife = 90 * time.Second

	ticketDays = 30
)

// Type is the first byte of a datagram. Its top two bits are clear, which tells it from QUIC.
type Type byte

// The types.
const (
	TypeRequest Type = 0x31 + iota
	TypeReply
	TypeUp
	TypeDown
	TypeReset
	TypeRefused
	TypeFromGateway
	TypeToGateway
	// TypeUrgent is a request that somebody waits for. It is in the clear, so that a server's system can queue it apart.
	TypeUrgent
	// TypeCrowded is TypeRefused from a server that has more dials for tickets than it can serve.
	TypeCrowded
)

// TypeOf returns a datagram's type, or 0 if it is empty or too large.
func TypeOf(b []byte) Type {
	if len(b) == 0 || len(b) > MaxSize {
		return 0
	}
	return Type(b[0])
}

const (
	nonceSize = chacha20poly1305.NonceSizeX
	tagSize   = chacha20poly1305.Overhead
)

var be = binary.BigEndian

// Key is a secret of 256 bits.
type Key [32]byte

// Derive returns the key for one purpose. It does not reveal k.
func (k *Key) Derive(purpose string, n uint64) Key {
	b := append(append(make([]byte, 0, 64), k[:]...), purpose...)
	return sha256.Sum256(be.AppendUint64(b, n))
}

func (k *Key) forRequests() cipher.AEAD { return extended(k.Derive("request", 0)) }
func (k *Key) forReplies() cipher.AEAD  { return extended(k.Derive("reply", 0)) }
func (k *Key) successor() Key           { return k.Derive("successor", 0) }

func extended(k Key) cipher.AEAD { return must(chacha20poly1305.NewX(k[:])) }

// Fill fills b from a source of random bytes, which must not fail.
func Fill(random io.Reader, b []byte) { must(io.ReadFull(random, b)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic("datagram: " + err.Error())
	}
	return v
}

// pieces is a set of a message's pieces, by index.
type pieces uint16

func firstPieces(n int) pieces  { return 1<<n - 1 }
func (p pieces) has(i int) bool { return p>>i&1 != 0 }

// reader yields zeros once it has run out, and then has short set.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.rest, r.short = nil, true
		return make([]byte, n)
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte       { return r.take(1)[0] }
func (r *reader) uint16() uint16   { return be.Uint16(r.take(2)) }
func (r *reader) uint32() uint32   { return be.Uint32(r.take(4)) }
func (r *reader) uint64() uint64   { return be.Uint64(r.take(8)) }
func (r *reader) stamp() uint64    { return uint64(r.uint16())<<32 | uint64(r.uint32()) }
func (r *reader) version() Version { return Version{r.uint16(), r.uint16()} }

// done reports whether exactly all was read.
func (r *reader) done() bool { return !r.short && len(r.rest) == 0 }

// MaxStamp is the highest stamp. In Unix milliseconds it is in the year 10889.
const MaxStamp = 1<<48 - 1

func appendStamp(b []byte, stamp uint64) []byte {
	return be.AppendUint32(be.AppendUint16(b, uint16(stamp>>32)), uint32(stamp))
}
