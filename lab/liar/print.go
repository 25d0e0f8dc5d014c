package liar

import (
	"crypto/sha256"

	"keystead.example/keystead/internal/proto/wire"
)

// Print tells one message from another, so that the lab can see which forgeries arrive.
type Print = [8]byte

// PrintOf gives the same at both ends, whether a message travels by connection or by datagram.
func PrintOf(m wire.Message) Print {
	sum := sha256.New()
	switch m := m.(type) {
	case *wire.Packet:
		sum.Write(m.Data)
	case *wire.CheckedIn:
		sum.Write(m.Receipt.Nonce[:])
		for _, s := range m.Slots {
			sum.Write(s.Head)
		}
	default:
		sum.Write(wire.Append(nil, m))
	}
	return Print(sum.Sum(nil))
}
