package replica

import "keystead.example/keystead/internal/kv"

// DumpSignedWithAtticNotes is DumpSigned as the second release had it.
func (r *Replica) DumpSignedWithAtticNotes(visit func(kv.Write) error) error {
	return r.dumpSigned(nil, visit)
}
