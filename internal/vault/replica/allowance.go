package replica

import (
	"errors"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
)

// writeIfAllowed signs a keep or evidence, and reports whether the allowance had room for it.
func (r *Replica) writeIfAllowed(kind format.Kind, op *format.Op) bool {
	_, err := r.write(r.asSelf(), format.Header{Kind: kind, Op: op}, nil)
	if !errors.Is(err, trust.ErrAllowance) {
		r.tx.Fail(err)
	}
	return err == nil
}
