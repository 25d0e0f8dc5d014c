package keystead

import "keystead.example/keystead/internal/sync/core"

// ReplaceServers is SetServers for a list that SetServers refuses with ErrListOrder. It is how the
// owner leaves a publisher, or a list that a thief has set. Every device announces the change.
func (v *Vault) ReplaceServers(list []byte) error {
	return v.do(func(c *core.Core) error { return c.Replica.ReplaceServers(list) })
}
