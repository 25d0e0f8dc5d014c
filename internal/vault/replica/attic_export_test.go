package replica

import (
	"bytes"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// DumpSigned dumps this device's own disk.
func (r *Replica) DumpSigned(visit func(kv.Write) error) error { return r.DumpOf(r.tx.Stored())(visit) }

// DumpSignedWithAtticNotes is DumpSigned as release 0.4.0 had it.
func (r *Replica) DumpSignedWithAtticNotes(visit func(kv.Write) error) error {
	return r.dumpWithout(r.tx.Stored(), nil)(visit)
}

// Plaintexts returns all the records' bytes that this device's keys and the paper key open, on its disk and in its attic.
func (r *Replica) Plaintexts(paper *crypt.Device, files []txn.AtticFile) (all []byte) {
	contexts := []format.Hash{r.reader.SnapshotContext(), r.horizon.FloorContext()}
	for _, m := range r.trust.Roster().Members {
		contexts = append(contexts, r.local.ContentContext("body", m.ID))
	}
	open := func(_, value []byte) error {
		for _, context := range contexts {
			plain, _ := r.keys.Open(context, value)
			all = append(all, plain...)
		}
		return nil
	}
	for t := range kv.NumTables {
		r.tx.Fail(r.tx.Stored().Scan(t, open))
	}
	for _, file := range files {
		erased, err := checkpoint.OpenAtticFile(r.self.Vault, paper.Author, file.Data)
		r.tx.Fail(err)
		for _, w := range erased {
			if k, ok := bytes.CutPrefix(w.Key, []byte(erase.TrimmedKey)); ok {
				contexts = append(contexts, r.horizon.TrimmedContext(format.Hash(k)))
			}
			_ = open(w.Key, w.Value)
		}
	}
	return all
}

// NoteAtticFile gives the store a note of a file, as one from a backup of release 0.4.0.
func (r *Replica) NoteAtticFile(made time.Time) string {
	name := made.UTC().Format(checkpoint.AtticTime) + "-0123456789abcdef"
	r.attic.NoteFile(checkpoint.AtticFile{Name: name, Age: r.state.Age})
	return name
}

// ForgetWhenAtticBegan leaves the store as a recovery by release 0.4.0 did.
func (r *Replica) ForgetWhenAtticBegan() { r.tx.Put(kv.Meta, erase.AtticBeganKey, nil) }
