package replica

import (
	"errors"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
)

// Acts are kept for ever, and a stolen device can sign keeps and evidence while it is locked. So an act
// that comes from its own signer must have a cause, and be of a sensible size. One that another peer
// passes on is not judged again: two honest devices that were shown different junk must still agree.

// writeIfAllowed signs a keep or evidence, and reports whether the allowance had room for it.
func (r *Replica) writeIfAllowed(kind format.Kind, op *format.Op) bool {
	_, err := r.write(r.asSelf(), format.Header{Kind: kind, Op: op}, nil)
	if !errors.Is(err, trust.ErrAllowance) {
		r.tx.Fail(err)
	}
	return err == nil
}
