package page

import (
	"fmt"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// plannedServers has the list itself, which the tab sends back, so that the list adopted is the one that was shown.
type plannedServers struct {
	keystead.ServerChange
	List []byte `json:"list"`
}

// planServers looks at the request's file, or at the list that the last change replaced.
func (c *call) planServers(in struct{ Previous bool }) (out plannedServers, err error) {
	if in.Previous {
		out.List, err = ops.PreviousServers.Call(c.ctx, c.client, ops.None{})
	} else if out.List, err = c.serverList(); err == nil && out.List == nil {
		err = fmt.Errorf("%w server list: the file is empty", keystead.ErrInvalid)
	}
	if err == nil {
		out.ServerChange, err = ops.PlanServers.Call(c.ctx, c.client, out.List)
	}
	return out, err
}

// setServers takes a list that does not follow from the vault's only if the owner has been told so.
func (c *call) setServers(in struct {
	List []byte
	Told bool
}) (ops.None, error) {
	if in.Told {
		return ops.ReplaceServers.Call(c.ctx, c.client, in.List)
	}
	return ops.SetServers.Call(c.ctx, c.client, in.List)
}
