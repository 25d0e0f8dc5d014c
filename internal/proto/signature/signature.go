// Package signature makes and checks the Ed25519 signatures of syncing, and counts
// them. They are the largest part of its processor time that does not vary by machine.
package signature

import (
	"crypto/ed25519"
	"sync/atomic"
)

var made, checked atomic.Int64

// Make signs a message.
func Make(key ed25519.PrivateKey, message []byte) [64]byte {
	made.Add(1)
	return [64]byte(ed25519.Sign(key, message))
}

// Check reports whether key signed the message.
func Check(key [32]byte, message []byte, sig [64]byte) bool {
	checked.Add(1)
	return ed25519.Verify(key[:], message, sig[:])
}

// Counts returns how many signatures this process has made and checked.
func Counts() (int, int) { return int(made.Load()), int(checked.Load()) }
