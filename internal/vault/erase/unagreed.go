package erase

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
)

// An earlier release may have erased on its timeout, to a checkpoint that a removal is yet to invalidate. The attic then
// has the only copy of those edits, and deleting it would finish that guess. So it waits for agreement, as erasing does.

// erasedWithoutAgreement returns the checkpoints in use that an earlier release has erased to, once the attic waits for nothing else.
func (er *Eraser) erasedWithoutAgreement() []*checkpoint.Checkpoint {
	if er.local.EarlierErasing != nil || len(er.attic.Files()) == 0 || !er.trust.Self().Paired() {
		return nil
	}
	surely, _ := er.attic.TimeBounds()
	if !slices.ContainsFunc(er.attic.Files(), func(e checkpoint.AtticFile) bool { return e.Expired(er.timeline.Age(), surely) }) {
		return nil
	}
	return er.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return (k.Erased || k.Judged) && !k.Agreed && slices.Contains(er.checkpoints.Usable(), k)
	})
}

func (er *Eraser) atticAwaitsAgreement() bool {
	erased := er.erasedWithoutAgreement()
	return erased != nil && len(agreement.Decide(er.checkpoints.AgreementOn(erased), er.Unconfirmed()).Agreed) < len(erased)
}

// RestartAttic gives the owner the attic's whole time to take edits back, from when he is told to.
func (er *Eraser) RestartAttic() {
	if len(er.attic.Files()) == 0 || er.local.EarlierErasing != nil {
		return
	}
	notes := er.horizon.erasedPurges()
	for i, e := range er.attic.Files() {
		if e.Age == checkpoint.NotYet {
			continue
		}
		er.attic.Files()[i].Age, er.attic.Files()[i].Date = er.timeline.Age(), 0
		for j := range notes {
			if notes[j].Age == e.Age {
				notes[j].Age = er.timeline.Age()
			}
		}
	}
	if len(notes) > 0 {
		er.tx.Put(kv.Meta, PurgesKey, format.Encode(notes))
	}
	er.attic.Save()
}
