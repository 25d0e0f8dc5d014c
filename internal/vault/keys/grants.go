package keys

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// Grants answers who has been given which content keys, by what the acts say. It remembers its answers, so replace
// it with a zero Grants when the roster changes.
type Grants struct {
	given map[format.DeviceID]map[format.KeyID]bool
}

// To returns the keys that a device has been given. The caller must not change the result.
func (all *Grants) To(roster *membership.Roster, to format.DeviceID) map[format.KeyID]bool {
	if keys, known := all.given[to]; known {
		return keys
	}
	keys := GrantedBy(roster.Of(format.Keys), to)
	if all.given == nil {
		all.given = map[format.DeviceID]map[format.KeyID]bool{}
	}
	all.given[to] = keys
	return keys
}

// GrantedBy returns the keys that some Keys revisions say they give to any of some devices.
func GrantedBy(acts []*format.Revision, to ...format.DeviceID) map[format.KeyID]bool {
	keys := map[format.KeyID]bool{}
	for _, a := range acts {
		for _, id := range to {
			addGranted(keys, a, id)
		}
	}
	followChain(acts, keys, earlierIDs)
	return keys
}

// addGranted adds to some keys those that a Keys revision grants to a device.
func addGranted(keys map[format.KeyID]bool, a *format.Revision, to format.DeviceID) {
	for _, g := range a.Op.Grants {
		if g.To == to {
			for _, id := range g.IDs {
				keys[id] = true
			}
		}
	}
}

// Opens reports whether a device has been given the key of some encrypted content.
func (all *Grants) Opens(roster *membership.Roster, to format.DeviceID, content []byte) bool {
	return len(content) >= len(format.KeyID{}) && all.To(roster, to)[format.KeyID(content)]
}
