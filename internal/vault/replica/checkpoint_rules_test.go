package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// signCheckpoint signs a true checkpoint, after alter has had its way with the header.
func (f *folder) signCheckpoint(alter func(*format.Header)) *format.Revision {
	state := f.state()
	h, chunks := f.summaries.DraftCheckpoint(&compaction.Scope{Frontier: f.local.Graph.Frontier(), Replayed: content.Replayed{State: state, Old: f.current.OldMerged()}})
	for id, data := range chunks {
		f.checkpoints.StoreChunk(id, data)
	}
	alter(&h)
	rev, err := f.write(f.asSelf(), h, nil)
	f.ok(err)
	f.review()
	return rev
}

func unaltered(*format.Header) {}

// catchUp takes all that another has, with the chunks that it needs.
func (f *folder) catchUp(from *folder) {
	f.take(from)
	from.giveChunks(f)
	f.review()
}

func TestACheckpointMustKeepItsAttachmentsAndItsParentsSignatures(t *testing.T) {
	for name, alter := range map[string]func(*format.Header){
		"true":            unaltered,
		"no attachment":   func(h *format.Header) { h.Chunks = h.Chunks[:h.Op.Snapshot+h.Op.Spine] },
		"false signature": func(h *format.Header) { h.Op.Signatures[0][0] ^= 1 },
	} {
		laptop := firstFolder(t)
		phone := laptop.pair("phone", nil)
		laptop.attachFile("bank")
		laptop.signCheckpoint(alter)
		phone.catchUp(laptop)
		disputed := slices.ContainsFunc(phone.findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Disputed })
		if used := len(phone.checkpoints.Active()) == 1; used != (name == "true") || used == disputed {
			t.Errorf("%s: the checkpoint is used: %t, and disputed: %t", name, used, disputed)
		}
	}
}

// A locked device cannot see that a snapshot is false. Once it has erased to one, the edits that prove it are gone.
func TestALockedDeviceDoesNotEraseToACheckpointThatAnotherReplaces(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	laptop.set("bank", "kept")
	replaced := laptop.signCheckpoint(unaltered)
	phone.Lock()
	phone.catchUp(laptop)
	laptop.greet(phone)
	if !phone.eraser.Ripe(phone.checkpoints.Get(replaced.Hash)) {
		t.Fatal("the checkpoint was meant to be ripe so far")
	}
	laptop.signCheckpoint(func(h *format.Header) { h.Op.After = []format.Hash{replaced.Hash} })
	if phone.catchUp(laptop); phone.eraser.Ripe(phone.checkpoints.Get(replaced.Hash)) {
		t.Error("it is still ripe")
	}
}

// One of the acts may be a removal that voids the checkpoint.
func TestNothingIsErasedOnTheWordOfAPeerThatHasMoreActs(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	edit := laptop.set("bank", "kept")
	laptop.signCheckpoint(unaltered)
	phone.catchUp(laptop)
	laptop.pair("tablet", nil)
	laptop.greet(phone)
	if phone.Upkeep(false); phone.local.Graph.Get(edit.Hash) == nil {
		t.Error("the edit is erased")
	}
}

func (f *folder) attachFile(path string) {
	f.set(path, "kept")
	file, err := codec.Seal(strings.NewReader("contents"), f.cfg.Rand, func(chunk []byte) error { f.wanted.PutChunk(chunk); return nil })
	f.ok(err)
	draft, err := edit.Attach(f.state(), f.local.Wall, f.cfg.Rand, path, "scan", file)
	f.ok(err)
	_, err = f.Save(draft)
	f.ok(err)
}

// The step that crosses a gap goes on to read the spine, while its transaction is on its way to the disk.
func TestWhatIsCommittedCanBeReadBeforeItIsWritten(t *testing.T) {
	laptop := firstFolder(t)
	h := laptop.wanted.PutChunk([]byte("spine"))
	_, err := laptop.Commit(true)
	laptop.ok(err)
	if data, err := laptop.Readback.Chunk(h); string(data) != "spine" {
		t.Errorf("the chunk reads as %q: %v", data, err)
	}
}

// The device that was recovered with that key is unknown here, and may be able to fill them.
func TestHolesAreNotGivenUpAheadOfARecoveredDevice(t *testing.T) {
	laptop := firstFolder(t)
	phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
	desk.set("bank", "unseen")
	_, err := desk.Overrule(crypt.PaperDevice(crypt.Secret{1}), phone.local.ID)
	laptop.ok(errors.Join(err, laptop.Remove(desk.local.ID)))
	laptop.enact(desk.trust.Roster().Of(format.Remove)...)
	if len(laptop.peers.All()) > 0 || laptop.repairer.HolesAreForGood() {
		t.Errorf("with %d peers, holes would be given up at once", len(laptop.peers.All()))
	}
	if laptop.wait(peers.CheckpointGrace); !laptop.repairer.HolesAreForGood() {
		t.Error("holes would never be given up")
	}
}
