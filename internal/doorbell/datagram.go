// Package doorbell is an experiment: a device watches a mailbox by datagrams, with no connection open.
//
// Over TLS the device gives the mailbox a lease: a random ID and key. It then asks "anything new?" now and then.
// The mailbox rings once a deposit has come since the lease began. A ring is only a reason to connect and read.
package doorbell

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"slices"
	"time"
)

// Every is the time between asks. It leaves 5 s of the promised 30 for the read.
const Every = 25 * time.Second

// An ask is ID ‖ number ‖ tag, and a reply is kind ‖ number ‖ tag. A reply is the shorter, so it amplifies nothing.
const (
	tagSize   = 8
	askSize   = 8 + 4 + tagSize
	replySize = 1 + 4 + tagSize
	// The lowest bit of an ask's number requests a reply even if nothing is new.
	wantsReply = 1
)

// Kind is what a datagram says.
type Kind byte

// The kinds. Unknown cannot have a tag of its own, so it echoes the ask's.
const (
	ask Kind = iota
	Nothing
	Ring
	Unknown
)

// Mode is "answered", "quiet" (no reply unless something is new), or empty for TCP alone.
func Mode() string { return os.Getenv("KEYSTEAD_DOORBELL") }

func tag(key *[16]byte, kind Kind, number uint32) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(binary.BigEndian.AppendUint32([]byte{byte(kind)}, number))
	return mac.Sum(nil)[:tagSize]
}

func datagram(head []byte, number uint32, tag []byte) []byte {
	return slices.Concat(head, binary.BigEndian.AppendUint32(nil, number), tag)
}
