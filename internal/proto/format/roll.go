package format

import "slices"

// Roll is the paper key's list of the members. It travels in an Approve, whose Target is the device on which
// it was signed, and whose Cuts say how far the edits of each removed device apply. It holds no secret.
type Roll struct {
	_       struct{}   `cbor:",toarray"`
	Members []DeviceID // ascending
	// Seen lists the acts that the roll settles, ascending.
	Seen []Hash
	// Was lists the earlier keys of Target's folder, if the roll gives that new ones and keeps the other devices.
	Was []DeviceID
}

// Limits that keep the roll of the largest vault within one revision.
const (
	// MaxRollSeen leaves room for an admission of each device that a vault can have, and for what its members have signed.
	MaxRollSeen = MaxMembers + 2500
	// MaxRollTips and MaxRollKeeps bound the tips and the acts in all of a roll's cuts together.
	MaxRollTips  = MaxMembers + MaxTips
	MaxRollKeeps = 512
	// MaxRollWas bounds Was.
	MaxRollWas = 32
)

// validRoll checks an Approve that has a Roll.
func validRoll(op *Op) bool {
	roll := op.Roll
	listed := func(id DeviceID) bool { return slices.Contains(roll.Members, id) }
	if len(roll.Members) > MaxPaired || len(roll.Seen) > MaxRollSeen || len(roll.Was) > MaxRollWas || slices.ContainsFunc(roll.Was, listed) {
		return false
	}
	if len(op.Unreviewed) > MaxTips || !listed(*op.Target) || !ascending(roll.Members, DeviceID.Compare) || !ascending(roll.Seen, Hash.Compare) {
		return false
	}
	tips, keeps := 0, 0
	for _, c := range op.Cuts {
		if listed(c.Device) || len(c.Tips) > MaxTips || slices.ContainsFunc(c.Tips, func(t Ref) bool { return t.Author != c.Device }) {
			return false
		}
		tips, keeps = tips+len(c.Tips), keeps+len(c.Acts)
	}
	return tips <= MaxRollTips && keeps <= MaxRollKeeps && ascending(op.Cuts, func(a, b Cut) int { return a.Device.Compare(b.Device) })
}
