package ops

import "context"

// Operations that let the owner look before he chooses.
var (
	PlanServers         = method("plan-servers", WorksLocked, (*vault).PlanServers)
	PreviousServers     = query("previous-servers", WorksLocked, (*vault).PreviousServers)
	ReadAttachmentValue = Define("read-attachment-value", NeedsKeys, func(_ context.Context, s Session, id string) (None, error) {
		return None{}, s.Vault.ReadAttachmentValue(id, s.Stream)
	})
)
