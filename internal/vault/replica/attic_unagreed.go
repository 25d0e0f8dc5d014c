package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
)

// An earlier release may have erased on its timeout, to a checkpoint that a removal is yet to invalidate. The attic then
// has the only copy of those edits, and deleting it would finish that guess. So it waits for agreement, as erasing does.

// erasedWithoutAgreement returns the checkpoints in use that an earlier release has erased to, once the attic waits for nothing else.
func (r *Replica) erasedWithoutAgreement() []*checkpoint.Checkpoint {
	if r.cfg.EarlierErasing != nil || len(r.attic.Files()) == 0 || !r.trust.Self().Paired() {
		return nil
	}
	surely, _ := r.attic.TimeBounds()
	if !slices.ContainsFunc(r.attic.Files(), func(e attic.File) bool { return e.Expired(r.state.Age, surely) }) {
		return nil
	}
	return r.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return (k.Erased || k.Judged) && !k.Agreed && slices.Contains(r.checkpoints.Usable(), k)
	})
}

func (r *Replica) atticAwaitsAgreement() bool {
	erased := r.erasedWithoutAgreement()
	return erased != nil && len(agreement.Decide(r.checkpoints.AgreementOn(erased), r.Unconfirmed()).Agreed) < len(erased)
}

// restartAttic gives the owner the attic's whole time to take edits back, from when he is told to.
func (r *Replica) restartAttic() {
	if len(r.attic.Files()) == 0 || r.cfg.EarlierErasing != nil {
		return
	}
	notes := r.erasedPurges()
	for i, e := range r.attic.Files() {
		if e.Age == attic.NotYet {
			continue
		}
		r.attic.Files()[i].Age, r.attic.Files()[i].Date = r.state.Age, 0
		for j := range notes {
			if notes[j].Age == e.Age {
				notes[j].Age = r.state.Age
			}
		}
	}
	if len(notes) > 0 {
		r.tx.Put(kv.Meta, purgesKey, format.Encode(notes))
	}
	r.attic.Save()
}
