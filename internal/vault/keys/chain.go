package keys

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// earlierIDs returns the keys that a Keys revision says it seals under its new one.
func earlierIDs(a *format.Revision) []format.KeyID {
	if a.Op.Fresh == nil || a.Op.Earlier == nil {
		return nil
	}
	return a.Op.Earlier.IDs
}

// followChain adds to some keys all that they lead to by some Keys revisions. next returns the keys that an act seals under its own.
func followChain(acts []*format.Revision, keys map[format.KeyID]bool, next func(*format.Revision) []format.KeyID) {
	sealers := map[format.KeyID][]*format.Revision{}
	for _, a := range acts {
		if earlierIDs(a) != nil {
			sealers[*a.Op.Fresh] = append(sealers[*a.Op.Fresh], a)
		}
	}
	for todo := slices.Collect(maps.Keys(keys)); len(todo) > 0; todo = todo[1:] {
		for _, a := range sealers[todo[0]] {
			for _, id := range next(a) {
				if !keys[id] {
					keys[id], todo = true, append(todo, id)
				}
			}
		}
	}
}
