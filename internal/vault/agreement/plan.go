// Package agreement decides when history may be erased. Erasing is the one step that a later removal cannot undo, so
// no clock has a say in it. A checkpoint is agreed once two things hold:
//
//   - Every paired device states that it uses it. Whoever could sign a removal then has all that is erased, and its
//     cut will cover that.
//   - Every removal that has put a device out is confirmed here. A thief could otherwise remove the devices that
//     have not agreed.
//
// The package is given facts and returns a plan. It signs nothing, and has no disk.
package agreement

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Checkpoint is one that this device uses, and has not erased to.
type Checkpoint struct {
	ID format.Hash
	// Stored is the time of day at which it came.
	Stored int64
	// Silent lists the paired devices that have not stated that they use it, or a later one.
	Silent []format.DeviceID
}

// Wait says what holds up erasing. It is zero if nothing does that the owner could end.
type Wait struct {
	// Since is when the oldest checkpoint came that is not agreed.
	Since int64
	// Devices must each sync or be removed, and Removals must each be confirmed.
	Devices  []format.DeviceID
	Removals []Removal
	// Rot says that a rotted chunk must first come again.
	Rot bool
}

// Plan sorts checkpoints into those that are agreed and those that wait.
type Plan struct {
	Agreed []format.Hash
	Wait   Wait
}

// Decide returns the plan for some checkpoints, given in order of arrival.
func Decide(checkpoints []Checkpoint, unconfirmed []Removal) (plan Plan) {
	for _, k := range checkpoints {
		if len(k.Silent) == 0 && len(unconfirmed) == 0 {
			plan.Agreed = append(plan.Agreed, k.ID)
			continue
		}
		if plan.Wait.Since == 0 {
			plan.Wait.Since = k.Stored
		}
		plan.Wait.Devices, plan.Wait.Removals = append(plan.Wait.Devices, k.Silent...), unconfirmed
	}
	slices.SortFunc(plan.Wait.Devices, format.DeviceID.Compare)
	plan.Wait.Devices = slices.Compact(plan.Wait.Devices)
	return plan
}
