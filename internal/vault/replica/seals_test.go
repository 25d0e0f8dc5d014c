package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/trust"
)

// signOld signs a revision of version 1.
func (f *folder) signOld(h format.Header, body []byte, sign func(format.Hash) format.Signature) *format.Revision {
	h.Body = sha256.Sum256(body)
	rev, err := format.ParseRevision(f.Vault(), format.Signed{Header: append([]byte{legacy.Version}, format.Encode(&h)...), Body: body})
	f.ok(err)
	rev.Raw.Sig = sign(rev.Hash)
	return rev
}

// oldVault returns the founder of a vault whose genesis is of version 1, and a second device.
func oldVault(t *testing.T) (laptop, phone *folder) {
	laptop = newFolder(t, "laptop")
	op := &format.Op{Device: laptop.keys.Identity, Paper: crypt.PaperDevice(crypt.Secret{1}).Identity}
	genesis := format.Header{Kind: format.Genesis, Author: laptop.keys.Identity.ID(), Seq: 1, Op: op}
	laptop.begin(laptop.signOld(genesis, make([]byte, 32), laptop.keys.Author.Sign))
	laptop.adoptIdentity(laptop.keys, crypt.Wrapped{})
	laptop.ok(laptop.shareKeys(true))
	return laptop, laptop.pair("phone", nil)
}

// sealFor has a device seal some revisions, and delivers that to another.
func (f *folder) sealFor(to *folder, revisions ...*format.Revision) error {
	*f.migrator.Unsealed() = legacy.Seal{Revisions: revisions}
	chunks := f.migrator.Unsealed().Pack()
	seal := f.local.Graph.Get(f.migrator.SealLoose().Hash)
	return f.tell(to, &format.Letter{Revisions: []format.Signed{f.trust.Signed(seal)}, Chunks: chunks})
}

func (f *folder) oldEdit(path, value string, sign func(format.Hash) format.Signature) *format.Revision {
	body := f.Replica.keys.Seal(f.cfg.Rand, *f.writeKey, f.local.ContentContext("body", f.local.ID), f.draft(path, value).Bodies[0].Data)
	genesis := f.trust.Get(f.Vault()).Ref()
	return f.signOld(format.Header{Kind: format.Edit, Author: f.local.ID, Seq: 2, Parents: []format.Ref{genesis}}, body, sign)
}

func TestALockedDeviceCanSealOnlyWhatItsAuthorSigned(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	genuine, forged := laptop.oldEdit("bank", "genuine", laptop.author.Sign), laptop.oldEdit("mail", "forged", phone.link.Sign)
	phone.Lock()
	phone.ok(phone.sealFor(laptop, forged))
	laptop.expect(nil)
	phone.ok(phone.sealFor(laptop, genuine))
	laptop.expect([]string{"genuine"})
}

func TestSealsAreBoundedForEachSigner(t *testing.T) {
	laptop, phone := oldVault(t)
	genesis := phone.trust.Get(phone.Vault()).Revision
	for range format.MaxSeals {
		phone.ok(phone.sealFor(laptop, genesis))
	}
	if err := phone.sealFor(laptop, genesis); !errors.Is(err, trust.ErrSeal) {
		t.Errorf("one more seal gives %v", err)
	}
}

func TestRecordsWarnAndCheckpointsWaitWhileASealIsOnItsWay(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	*phone.migrator.Unsealed() = legacy.Seal{Revisions: []*format.Revision{laptop.oldEdit("bank", "old", laptop.author.Sign)}}
	chunks := phone.migrator.Unsealed().Pack()
	phone.migrator.SealLoose()
	laptop.take(phone)
	laptop.Replica.state.Purge = 1
	if laptop.background.WriteCheckpoint(); laptop.status.Unread().Unreadable != 1 || len(laptop.checkpoints.All()) > 0 {
		t.Error("the laptop goes on as if it had the seal's edits")
	}
	phone.ok(phone.tell(laptop, &format.Letter{Chunks: chunks}))
	if laptop.background.WriteCheckpoint(); laptop.status.Unread().Unreadable != 0 || len(laptop.checkpoints.All()) != 1 {
		t.Error("the laptop still waits")
	}
	laptop.expect([]string{"old"})
}

// withholdSeal has a locked device sign a seal, and gives another all but its chunks.
func (f *folder) withholdSeal(to *folder, edit *format.Revision) (chunks [][]byte) {
	f.Lock()
	*f.migrator.Unsealed() = legacy.Seal{Revisions: []*format.Revision{edit}}
	chunks = f.migrator.Unsealed().Pack()
	f.migrator.SealLoose()
	to.take(f)
	return chunks
}

func (f *folder) purge(path string) {
	draft, err := edit.Purge(f.state(), f.local.Wall, f.cfg.Rand, path)
	f.ok(err)
	_, err = f.Save(draft)
	f.ok(err)
}

func TestAWithheldSealDoesNotStopCheckpoints(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.set("mail", "purged")
	chunks := phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	laptop.purge("mail")
	laptop.wait(trust.SealPatience)
	laptop.background.WriteCheckpoint()
	if laptop.background.WriteCheckpoint(); len(laptop.checkpoints.Active()) != 1 || len(laptop.checkpoints.All()) != 1 {
		t.Fatalf("%d checkpoints, want one", len(laptop.checkpoints.All()))
	}
	laptop.eraser.EraseTo(laptop.checkpoints.Active()[0])
	laptop.restart()
	laptop.unlock()
	phone.ok(phone.tell(laptop, &format.Letter{Chunks: chunks}))
	laptop.expect([]string{"old"})
}

func TestNoCheckpointForgetsAPurgeOfWhatAnUnreadSealHas(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	phone.take(laptop)
	chunks := phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	desk := laptop.pair("desk", nil)
	desk.take(laptop)
	laptop.ok(laptop.tell(desk, &format.Letter{Chunks: chunks}))
	desk.Replica.state.Joining = nil
	desk.purge("bank")
	laptop.take(desk)
	laptop.Replica.state.Purge = 1
	laptop.wait(trust.SealPatience)
	if laptop.background.WriteCheckpoint(); len(laptop.checkpoints.All()) > 0 {
		t.Error("a checkpoint leaves out the seal that the purge is built on")
	}
	phone.ok(phone.tell(laptop, &format.Letter{Chunks: chunks}))
	laptop.expect(nil)
}

func TestASealsJunkDoesNotTakeTheLastOfADisk(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.local.Room = func() int64 { return 0 }
	var junk []format.Hash
	for i := range format.MaxChunksPerCheckpoint {
		junk = append(junk, format.Sum("junk", format.Encode(i)))
	}
	sign := func() error {
		seal, err := phone.write(phone.asSelf(), format.Header{Kind: format.Seal, Chunks: junk, Op: &format.Op{Packed: len(junk)}}, nil)
		phone.ok(err)
		return phone.tell(laptop, &format.Letter{Revisions: []format.Signed{seal.Raw}})
	}
	phone.ok(errors.Join(sign(), sign()))
	if n := len(laptop.wanted.MissingChunks()); n != trust.UrgentSealChunks {
		t.Errorf("a full disk asks for %d chunks", n)
	}
	if err := sign(); !errors.Is(err, trust.ErrSeal) {
		t.Errorf("more chunks than any store has give %v", err)
	}
}

func TestAFalseCheckpointOverASealAndACheckpointIsDisputed(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.set("mail", "true")
	laptop.Replica.state.Purge = 1
	laptop.background.WriteCheckpoint()
	phone.take(laptop)
	laptop.giveChunks(phone)
	phone.ok(phone.sealFor(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign)))

	state := phone.state()
	draft, err := edit.Purge(state, phone.local.Wall, phone.cfg.Rand, "bank")
	phone.ok(err)
	state.Apply(records.Batch{Body: draft.Bodies[0].Data})
	phone.Replica.state.Purge = 1
	phone.background.WriteCheckpoint()
	laptop.take(phone)
	phone.giveChunks(laptop)
	laptop.expect([]string{"old", "true"})
	if !slices.ContainsFunc(laptop.findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Disputed }) {
		t.Error("nothing is disputed")
	}
}

// Nothing proves a summary, so a thief can say that its checkpoint has read a seal which others lack.
func TestAMadeUpSealHidesNoLaterEdit(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.set("mail", "new")
	phone.catchUp(laptop)
	madeUp := &legacy.Seal{Revisions: []*format.Revision{laptop.oldEdit("bank", "old", phone.author.Sign)}}
	old := legacy.Merge(legacy.Sources{Seals: []*legacy.Seal{madeUp}, Open: func(*format.Revision) []byte { return nil }})
	empty, _, err := old.Begin(nil, nil)
	phone.ok(err)
	empty.Complete()
	h, chunks := phone.summaries.DraftCheckpoint(&compaction.Scope{Frontier: phone.local.Graph.Frontier(), Replayed: content.Replayed{State: empty, Old: old}})
	for id, data := range chunks {
		phone.checkpoints.StoreChunk(id, data)
	}
	_, err = phone.write(phone.asSelf(), h, nil)
	phone.ok(err)
	laptop.catchUp(phone)
	if laptop.expect([]string{"new"}); !laptop.raised(findings.Disputed) {
		t.Error("nothing is disputed")
	}
}

func (f *folder) giveChunks(to *folder) {
	to.review()
	letter := new(format.Letter)
	for _, h := range to.wanted.MissingChunks() {
		if f.chunks.Has(h) {
			letter.Chunks = append(letter.Chunks, f.local.ReadChunk(h))
		}
	}
	f.ok(f.tell(to, letter))
}

func (f *folder) wait(d time.Duration) {
	later := f.local.Wall + d.Milliseconds()
	f.cfg.Wall = func() int64 { return later }
	f.Tick()
}

func (f *folder) raised(kind findings.Kind) bool {
	return slices.ContainsFunc(f.findings.Newest(), func(found findings.Finding) bool { return found.Kind == kind })
}

func TestASealThatACheckpointCouldNotReadIsStillMerged(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.set("mail", "new")
	desk := laptop.pair("desk", nil)
	chunks := phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	desk.take(phone)
	phone.ok(phone.tell(desk, &format.Letter{Chunks: chunks}))
	laptop.ok(laptop.Remove(phone.local.ID))
	laptop.Replica.state.Purge = 1
	laptop.background.WriteCheckpoint()
	desk.catchUp(laptop)
	laptop.greet(desk)
	desk.Upkeep(false)
	desk.expect([]string{"old", "new"})

	desk.background.WriteCheckpoint()
	laptop.catchUp(desk)
	laptop.expect([]string{"old", "new"})
	if len(desk.checkpoints.All()) != 2 || laptop.raised(findings.Disputed) || desk.raised(findings.Disputed) {
		t.Errorf("there are %d checkpoints, or one is disputed", len(desk.checkpoints.All()))
	}
}

func TestACheckpointThatMissesASealDoesNotReplaceOneThatReadIt(t *testing.T) {
	laptop, phone := oldVault(t)
	desk := laptop.pair("desk", nil)
	chunks := phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	desk.take(laptop)
	phone.ok(phone.tell(desk, &format.Letter{Chunks: chunks}))
	desk.eraser.EraseTo(desk.checkpoints.Get(desk.signCheckpoint(unaltered).Hash))
	read, err := format.ParseRevision(desk.Vault(), desk.checkpoints.Active()[0].Raw)
	laptop.ok(errors.Join(err, laptop.attach(read, false)))
	laptop.signCheckpoint(unaltered)
	desk.catchUp(laptop)
	desk.expect([]string{"old"})
	desk.background.WriteCheckpoint()
	if desk.expect([]string{"old"}); len(desk.checkpoints.Active()) != 1 || desk.raised(findings.Disputed) {
		t.Errorf("%d checkpoints are in use, or one is disputed", len(desk.checkpoints.Active()))
	}
}

func TestACheckpointThatCanRepairNothingIsNotWrittenAgainAndAgain(t *testing.T) {
	laptop, phone := oldVault(t)
	desk := laptop.pair("desk", nil)
	phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	laptop.ok(laptop.Remove(desk.local.ID))
	desk.take(phone)
	desk.signCheckpoint(unaltered)
	laptop.take(desk)
	laptop.wait(trust.SealPatience)
	for range 3 {
		laptop.background.WriteCheckpoint()
	}
	if len(laptop.checkpoints.All()) > 2 {
		t.Errorf("there are %d checkpoints", len(laptop.checkpoints.All()))
	}
}

func TestACheckpointThatMissesASealRemembersWhatWasPurgedOfIt(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	phone.take(laptop)
	*phone.migrator.Unsealed() = legacy.Seal{Revisions: []*format.Revision{laptop.oldEdit("bank", "old", laptop.author.Sign)}}
	chunks := phone.migrator.Unsealed().Pack()
	phone.migrator.SealLoose()
	phone.purge("bank")
	laptop.take(phone)
	laptop.signCheckpoint(unaltered)
	phone.ok(phone.tell(laptop, &format.Letter{Chunks: chunks}))
	laptop.expect(nil)
	if snapshot, _ := laptop.state().Snapshot(); bytes.Contains(snapshot, []byte("old")) {
		t.Error("the next snapshot would keep the purged value")
	}
}

func TestASealThatPeersHoldOnlyAsALinkIsNotSynced(t *testing.T) {
	laptop, phone := oldVault(t)
	phone.withholdSeal(laptop, laptop.oldEdit("bank", "old", laptop.author.Sign))
	phone.Replica.state.OwnSeal, phone.Replica.state.OldEdits = &phone.local.Graph.Tips(phone.local.ID)[0], 1
	missing := laptop.signCheckpoint(unaltered)
	laptop.eraser.EraseTo(laptop.checkpoints.Get(missing.Hash))
	phone.catchUp(laptop)
	if laptop.greet(phone); phone.acks.LocalOnly() != 1 {
		t.Error("the seal's edit counts as synced")
	}
	phone.unlock()
	phone.background.WriteCheckpoint()
	laptop.catchUp(phone)
	laptop.expect([]string{"old"})
	if laptop.greet(phone); phone.acks.LocalOnly() != 0 {
		t.Error("the seal's edit is still local-only")
	}
}

func TestOnlyASecondFirstSealIsNoFork(t *testing.T) {
	for kind, isFork := range map[format.Kind]bool{format.Seal: false, format.Edit: true} {
		laptop, _ := oldVault(t)
		tablet := crypt.NewDevice(laptop.cfg.Rand, "tablet")
		genesis := []format.Ref{laptop.trust.Get(laptop.Vault()).Ref()}
		consent := tablet.Consent(laptop.Vault().Hint(), format.Hash{1})
		admit := format.Header{Kind: format.Admit, Author: laptop.local.ID, Seq: 2, Parents: genesis, Op: &format.Op{Device: tablet.Identity, Consent: consent}}
		laptop.enact(laptop.signOld(admit, nil, laptop.author.Sign))
		for i, kind := range []format.Kind{format.Seal, kind} {
			h, body := format.Header{Kind: kind, Author: tablet.Identity.ID(), Seq: 1, Time: int64(i), Op: new(format.Op)}, []byte(nil)
			if kind == format.Edit {
				body = make([]byte, 300)
			}
			laptop.ok(laptop.attach(format.NewRevision(laptop.Vault(), h, body, tablet.Link.Sign), false))
		}
		if laptop.raised(findings.Equivocation) != isFork {
			t.Errorf("a first %s beside a first seal: an alarm is due: %t", kind, isFork)
		}
	}
}

// The records may be merged without the seal that shows the way from the later tip to the earlier.
func TestAKeptTipStaysBesideOneThatLeadsToIt(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	earlier := laptop.oldEdit("bank", "old", laptop.author.Sign)
	next := format.Header{Kind: format.Edit, Author: laptop.local.ID, Seq: 3, Parents: []format.Ref{earlier.Ref()}}
	later := laptop.signOld(next, earlier.Raw.Body, laptop.author.Sign)
	phone.ok(phone.sealFor(laptop, earlier, later))
	kept := []format.Ref{earlier.Ref(), later.Ref()}
	if got := laptop.lineage.OldKept(&membership.Member{Bounds: []*membership.Bound{{Tips: kept}}}); !slices.Equal(got, kept) {
		t.Errorf("the cut has %v", got)
	}
}

func TestDoubtIsNotDisputedWhereTwoCheckpointsJoin(t *testing.T) {
	laptop, _ := oldVault(t)
	k := laptop.checkpoints.Get(laptop.signCheckpoint(unaltered).Hash)
	body := laptop.draft("bank", "old").Bodies[0].Data
	applied, err := records.Load(nil, []records.Batch{{Body: body}})
	laptop.ok(err)
	doubted, err := records.Load(nil, []records.Batch{{Body: body, Doubted: true}})
	laptop.ok(err)
	differs := func(inputs int, ours, theirs *records.State) bool {
		return !laptop.checker.DiffersOnlyInDoubt(k, inputs, content.Replayed{State: ours, Old: laptop.current.OldMerged()}, theirs)
	}
	if differs(2, applied, doubted) || differs(1, doubted, applied) {
		t.Error("an honest merge is disputed")
	}
	if !differs(1, applied, doubted) {
		t.Error("a checkpoint can put in doubt what its only predecessor applied")
	}
}

// A settle answers a removed device's edits by their tips. A later seal can still add held values under those.
func TestALockedDeviceWarnsOfASealWithSettledEdits(t *testing.T) {
	laptop, phone := oldVault(t)
	desk := laptop.pair("desk", nil)
	late := laptop.oldEdit("bank", "late", laptop.author.Sign)
	phone.take(laptop)
	phone.ok(phone.Remove(laptop.local.ID))
	_, err := phone.write(phone.asSelf(), format.Header{Kind: format.Settle, Op: &format.Op{Settled: []format.Ref{late.Ref()}}}, nil)
	phone.ok(err)
	desk.take(phone)
	phone.Lock()
	desk.ok(desk.sealFor(phone, late))
	if phone.status.HeldCount() == 0 {
		t.Error("the phone does not warn")
	}
}

func TestALostAttachmentOfASealCallsForACheckpoint(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	// The edit names a chunk that no record has any more, and that no device holds.
	edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
	edit.Chunks = []format.Hash{{1}}
	*laptop.migrator.Unsealed() = legacy.Seal{Revisions: []*format.Revision{laptop.signOld(edit.Header, edit.Raw.Body, laptop.author.Sign)}}
	laptop.migrator.SealLoose()
	laptop.ok(laptop.Remove(phone.local.ID))
	if laptop.background.WriteCheckpoint(); len(laptop.checkpoints.All()) != 1 || laptop.wanted.ChunksToCome() > 0 {
		t.Errorf("there are %d checkpoints, and %d chunks to come", len(laptop.checkpoints.All()), laptop.wanted.ChunksToCome())
	}
}
