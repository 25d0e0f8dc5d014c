package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
)

// An act can be stored ahead of its place in the history, and stays after that is erased. So a peer's tips do not
// show which acts it has, and acts are large. A device that asks for what it lacks therefore lists them.

// ListActs names in a letter the acts that are stored whole. An answer offers only so many pages, and
// would offer the same ones for ever if any were left out.
func (of *Offers) ListActs(letter *format.Letter) {
	var names []format.Digest
	for _, a := range slices.SortedFunc(of.trust.All(), trust.ByArrival) {
		if of.trust.Holds(a.Hash) {
			names = append(names, a.Hash.Short())
		}
	}
	latest := max(len(names)-format.MaxListed, 0)
	letter.Held, letter.HeldEarlier = names[latest:], names[:min(latest, format.MaxListedEarlier)]
}
