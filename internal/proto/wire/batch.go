package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/bits"
	"slices"

	"keystead.example/keystead/internal/proto/signature"
)

// A signature costs a mailbox more than all the rest of a read. So receipts that are ready at the same moment
// become the leaves of a hash tree, and share one signature of its root. Each carries its path to that root.

// MaxDepth bounds a receipt's Path, and MaxBatch the receipts under one signature.
const MaxDepth, MaxBatch = 5, 1 << 5

// The first byte of what is hashed keeps a leaf from passing for a node.
const leafPrefix, nodePrefix = 0, 1

// Leaf is the hash of all that the receipt says. It names the receipt, which its signature does not.
func (r *Receipt) Leaf() [32]byte {
	return sha256.Sum256(r.appendSigned(append(make([]byte, 0, 512), leafPrefix)))
}

func node(left, right [32]byte) [32]byte {
	b := [65]byte{nodePrefix}
	copy(b[1:], left[:])
	copy(b[33:], right[:])
	return sha256.Sum256(b[:])
}

func signedRoot(root [32]byte) []byte { return append([]byte("keystead v3 receipts\x00"), root[:]...) }

// root is where the receipt's path leads.
func (r *Receipt) root() [32]byte {
	hash := r.Leaf()
	for level, sibling := range r.Path {
		if r.Index>>level&1 == 0 {
			hash = node(hash, sibling)
		} else {
			hash = node(sibling, hash)
		}
	}
	return hash
}

// SignBatch signs receipts, with one signature for each MaxBatch of them. One that is alone is signed as by Sign.
func SignBatch(key ed25519.PrivateKey, receipts []*Receipt) {
	for batch := range slices.Chunk(receipts, MaxBatch) {
		if len(batch) == 1 {
			batch[0].Sign(key)
		} else {
			signTree(key, batch)
		}
	}
}

func signTree(key ed25519.PrivateKey, receipts []*Receipt) {
	depth := bits.Len(uint(len(receipts) - 1))
	firstLeaf := 1 << depth
	// The root is at 1, and the children of n are at 2n and 2n+1. Spare leaves stay zero.
	var tree [2 * MaxBatch][32]byte
	for i, r := range receipts {
		tree[firstLeaf+i] = r.Leaf()
	}
	for n := firstLeaf - 1; n > 0; n-- {
		tree[n] = node(tree[2*n], tree[2*n+1])
	}
	sig := signature.Make(key, signedRoot(tree[1]))
	for i, r := range receipts {
		r.Sig, r.Index, r.Path = sig, uint8(i), make([][32]byte, depth)
		for level := range r.Path {
			r.Path[level] = tree[(firstLeaf+i)>>level^1]
		}
	}
}
