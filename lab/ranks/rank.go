// Package ranks holds the candidates for ranking a pool's servers, and a seeded model that measures them.
// journal/the-server-list.md has the results, which this prints again:
//
//	go test ./lab/ranks -run Tables -tables -v
//
// [Chosen] and [Anchors] are what the product does, and [Eras] is a design that lost. The model has no network and no devices.
package ranks

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// Server is what a rank may know of a server, and what only the model knows.
type Server struct {
	Key    [32]byte
	Weight uint64 // above zero
	// Operator is a mere claim unless the server is vouched for. Zero is none, as it is for Network.
	Operator, Network int
	Vouched           bool
	// Seats is how many of a vault's mailboxes its operator may have in each round. Zero means one.
	Seats int
	// Anchor is its group of anchors, from 1 to 3, or zero.
	Anchor int

	size    uint64 // its weight once it is of age
	age     int    // in days
	leaves  int    // its chance of leaving each day, in thousandths
	lane    int
	hostile bool
}

// Role says how many servers of a kind a vault uses, and how many of each Window may be unvouched.
type Role struct{ Usual, Window, Strangers, MostSeats int }

// The two roles.
var (
	Mailbox = Role{Usual: 3, Window: 6, Strangers: 2, MostSeats: 2}
	Relay   = Role{Usual: 2, Window: 2, Strangers: 1, MostSeats: 1} // The product's window is five, which gives the same first two.
)

// Vault gives each key a draw that nobody else can predict. Low is good.
type Vault func(key *[32]byte) uint64

// Keyed returns the draws of a real vault. They are the complement of the scores of lists of versions 1 and 2.
func Keyed(secret [32]byte) Vault {
	label, mac, sum := []byte("keystead v1 rank\x00"), hmac.New(sha256.New, secret[:]), make([]byte, 0, sha256.Size)
	return func(key *[32]byte) uint64 {
		mac.Reset()
		mac.Write(label)
		mac.Write(key[:])
		return ^binary.BigEndian.Uint64(mac.Sum(sum))
	}
}

// Ranker returns a vault's first servers, as indexes into the pool that it was made for.
type Ranker func(v Vault, depth int) []int

// Candidate does whatever is done once for an edition.
type Candidate func(pool []Server, role Role) Ranker

// Chosen orders servers by draw over weight. It puts off a stranger that would be one too many, and then one whose group has had its turn.
func Chosen(pool []Server, role Role) Ranker { return bySeat(pool, quotient, caps(pool, role)) }

func quotient(draw, weight uint64) uint64 { return draw / weight }

// penalty says how far a server is put off, given those that are seated.
type penalty func(seated []int, i int) int

func caps(pool []Server, role Role) penalty {
	return func(seated []int, i int) int {
		s, kin, strangers := &pool[i], 0, 0
		for seat, j := range seated {
			if sameGroup(s, &pool[j]) {
				kin++
			}
			if !pool[j].Vouched && seat/role.Window == len(seated)/role.Window {
				strangers++
			}
		}
		switch {
		case s.Vouched:
			return kin / min(max(s.Seats, 1), role.MostSeats)
		case strangers >= role.Strangers:
			return len(pool) + kin
		}
		return kin
	}
}

// sameGroup puts each server in one group only. Groups that crossed would let one change unseat several servers.
func sameGroup(a, b *Server) bool {
	if a.Vouched {
		return b.Vouched && a.Operator != 0 && a.Operator == b.Operator
	}
	return !b.Vouched && a.Network != 0 && a.Network == b.Network
}

// bySeat gives each seat in turn to the server with the least penalty, then score, then key.
func bySeat(pool []Server, score func(draw, weight uint64) uint64, putOff penalty) Ranker {
	scores, taken := make([]uint64, len(pool)), make([]bool, len(pool))
	before := func(i, j int) bool {
		return scores[i] < scores[j] || scores[i] == scores[j] && bytes.Compare(pool[i].Key[:], pool[j].Key[:]) < 0
	}
	return func(v Vault, depth int) []int {
		for i := range pool {
			scores[i], taken[i] = score(v(&pool[i].Key), pool[i].Weight), false
		}
		seated := make([]int, 0, depth)
		for range min(depth, len(pool)) {
			best, least := -1, 0
			for i := range pool {
				if taken[i] || best >= 0 && least == 0 && !before(i, best) {
					continue
				}
				if p := putOff(seated, i); best < 0 || p < least || p == least && before(i, best) {
					best, least = i, p
				}
			}
			seated, taken[best] = append(seated, best), true
		}
		return seated
	}
}

// Anchors returns a vault's anchor in each group that has one. Weights play no part, so that no reweighing moves one.
func Anchors(pool []Server, v Vault) (anchors []int) {
	for group := 1; group <= 3; group++ {
		best := -1
		for i := range pool {
			if pool[i].Anchor == group && (best < 0 || v(&pool[i].Key) < v(&pool[best].Key)) {
				best = i
			}
		}
		if best >= 0 {
			anchors = append(anchors, best)
		}
	}
	return anchors
}
