package compaction_test

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// withGuess names the only parent of a body's only change twice, as salvaging does with one that it guesses.
func withGuess(body []byte) []byte {
	const start, idSize = 18, 20
	_, n := binary.Uvarint(body[start:])
	change, at := body[start+n:], 9 // after the record and the flags
	for range 2 {                   // the clock and the time
		_, n = binary.Uvarint(change[at:])
		at += n
	}
	change = slices.Concat(change[:at], []byte{2}, change[at+1:at+1+idSize], change[at+1:])
	return append(binary.AppendUvarint(slices.Clone(body[:start]), uint64(len(change))), change...)
}

func TestACheckpointThatTrustedAGuessIsNotDisputed(t *testing.T) {
	t.Parallel()
	for _, earlierRelease := range []bool{false, true} {
		v, all := replicatest.NewVault(t, 2)
		laptop, phone := all[0], all[1]
		laptop.Put("bank")
		laptop.Put("leaked")
		laptop.Edit(func(s *records.State) (records.Draft, error) {
			draft, err := edit.Put(s, v.Wall, rand.Reader, edit.Change{Path: "bank", Set: map[string]string{"password": "new"}})
			draft.Bodies[0].Data = withGuess(draft.Bodies[0].Data)
			return draft, err
		})
		laptop.Purge("leaked")
		state, err := laptop.Records()
		if v.OK(err); earlierRelease {
			state.TrustGuesses()
		}
		laptop.Background.WriteCheckpoint()
		laptop.Step()
		replicatest.Meet(all...)
		if phone.Findings.Raised(findings.Disputed, laptop.ID()) {
			t.Errorf("the checkpoint is disputed; by an earlier release: %v", earlierRelease)
		}
		if !earlierRelease && phone.ConflictError() == nil {
			t.Error("the guessed value is not in conflict")
		}
	}
}
