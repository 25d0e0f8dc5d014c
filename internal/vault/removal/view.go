package removal

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// View is all that the layers above the replica may call of the Drafter.
type View interface {
	Verdicts() *format.Verdicts
	Dropped(v *format.Verdicts) (members []*membership.Member, blamed bool)
	Provisional() []format.Ref
	PlanOverruling(id format.DeviceID, keep ...format.DeviceID) (RollPlan, error)
	PlanRecovery(name string, keepOthers bool, keep ...format.DeviceID) (plan RollPlan, err error)
}
