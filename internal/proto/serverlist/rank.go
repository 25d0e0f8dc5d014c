package serverlist

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// Rank returns the first depth servers in the order that a vault uses them.
//
// The order is by rendezvous hash of each server's key, so a change to the list
// moves only the vaults that must move, and an operator who lacks the secret
// cannot choose a key that attracts a vault. No operator appears twice before
// every operator has appeared once; a server that names none counts as its own.
// A greater depth only extends the result.
func Rank(secret [32]byte, servers []wire.Server, depth int) []wire.Server {
	type candidate struct {
		*wire.Server
		score uint64
		round int // how many better servers its operator has
	}
	label, mac := []byte("keystead v1 rank\x00"), hmac.New(sha256.New, secret[:])
	sum := make([]byte, 0, sha256.Size)
	all := make([]candidate, len(servers))
	for i := range servers {
		mac.Reset()
		mac.Write(label)
		mac.Write(servers[i].Key[:])
		all[i] = candidate{Server: &servers[i], score: binary.BigEndian.Uint64(mac.Sum(sum))}
	}
	best := func(a, b candidate) int {
		if c := cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(b.score, a.score)); c != 0 {
			return c
		}
		return bytes.Compare(a.Key[:], b.Key[:])
	}
	slices.SortFunc(all, best)
	rounds := make(map[string]int)
	for i, c := range all {
		if c.Operator != "" {
			all[i].round = rounds[c.Operator]
			rounds[c.Operator]++
		}
	}
	slices.SortFunc(all, best)
	out := make([]wire.Server, min(max(depth, 0), len(all)))
	for i := range out {
		out[i] = *all[i].Server
	}
	return out
}
