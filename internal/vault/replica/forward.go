package replica

import (
	"iter"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/boxes"
	"keystead.example/keystead/internal/vault/editions"
	"keystead.example/keystead/internal/vault/final"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/places"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/unpurge"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/rollback"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/txn"
)

// The layers above may ask these of the packages below. They are not handed those, or they could change them.

// HashAt returns the hash of an author's tip or stored revision with a number, or zero.
func (r *Replica) HashAt(author format.DeviceID, seq uint64) format.Hash {
	return r.local.Graph.HashAt(author, seq)
}

// Since returns how long ago a time of day was, and is never negative.
func (r *Replica) Since(wall int64) time.Duration { return r.local.Since(wall) }

func (r *Replica) Raised(kind findings.Kind, device format.DeviceID) bool {
	return r.findings.Raised(kind, device)
}

func (r *Replica) Report(found findings.Finding) { r.findings.Report(found) }

// Findings returns every finding, newest first.
func (r *Replica) Findings() []findings.Finding { return r.findings.Findings() }

// Acknowledge silences a finding until it recurs.
func (r *Replica) Acknowledge(id string) error { return r.findings.Acknowledge(id) }

// Distrust notes that a mailbox has lost data once more.
func (r *Replica) Distrust(mailbox wire.Server) { r.findings.Distrust(mailbox) }

// Unreliable reports whether another mailbox should stand in for this one. It stays in use too,
// since peers that have not seen it lose data may be nowhere else.
func (r *Replica) Unreliable(mailbox wire.Server) bool { return r.findings.Unreliable(mailbox) }

// NoteAnswer is given every message from a mailbox. It raises a finding when the mailbox meets
// a limit, and resolves it when the mailbox holds all that this device has for it.
func (r *Replica) NoteAnswer(mailbox wire.Server, message wire.Message) {
	r.findings.NoteAnswer(mailbox, message)
}

// Self returns this device as a member.
func (r *Replica) Self() *membership.Member { return r.trust.Self() }

// Complete fills in the rows that a statement leaves out, and reports whether it could. It cannot
// while this device lacks some of the removals, and then leaves the statement as it is.
func (r *Replica) Complete(s *format.SignedStatement) bool { return r.trust.Complete(s) }

// Confirmed reports whether the peer's statement shows that it holds an act.
func (r *Replica) Confirmed(p *peers.Peer, a *format.Revision) bool { return r.peers.Confirmed(p, a) }

// MemberIDs lists every device that the vault has had, ascending.
func (r *Replica) MemberIDs() []format.DeviceID { return r.peers.MemberIDs() }

// NotUpgraded reports whether a peer has run version 1, and nothing shows that it has been upgraded.
// Such a device reads nothing that this one writes, removals included.
func (r *Replica) NotUpgraded(p *peers.Peer) bool { return r.peers.NotUpgraded(p) }

// AtticLasts returns how much longer the attic will hold anything that was erased, or 0 if it holds nothing.
func (r *Replica) AtticLasts() (left time.Duration) { return r.attic.Lasts() }

// Servers returns the server list in use, or nil. The caller must not change it.
func (r *Replica) Servers() *serverlist.List { return r.editions.Servers() }

// Handovers counts the publisher's keys before the one that signed the edition in use.
func (r *Replica) Handovers() uint8 { return r.editions.Handovers() }

// EditionDue reports whether this device should ask the publisher now. Of the devices that have lately been
// heard, the one with the lowest ID does. A device that is cut off, and reaches nobody, asks for itself.
func (r *Replica) EditionDue(cutOff bool) (editions.Fetch, bool) { return r.editions.Due(cutOff) }

// EditionFetched notes the end of a fetch. If it succeeded, validator is the one to present next time.
func (r *Replica) EditionFetched(succeeded bool, validator string) {
	r.editions.Fetched(succeeded, validator)
}

func (r *Replica) NewSnapshotsFor(p *peers.Peer) (chunks []format.Hash) {
	return r.offers.NewSnapshotsFor(p)
}

func (r *Replica) Unconfirmed() []agreement.Removal { return r.eraser.Unconfirmed() }

func (r *Replica) ConfirmRemoval(removal format.Hash) error { return r.eraser.ConfirmRemoval(removal) }

func (r *Replica) AwaitsConfirming(m *membership.Member) bool { return r.eraser.AwaitsConfirming(m) }

func (r *Replica) ErasingWait() agreement.Wait { return r.eraser.ErasingWait() }

func (r *Replica) Busy() bool { return r.aside.Busy() }

func (r *Replica) Hurry() { r.aside.Hurry() }

func (r *Replica) NextWork() func(txn.Turn) { return r.aside.NextWork() }

func (r *Replica) AwaitsRecords() bool { return r.aside.AwaitsRecords() }

func (r *Replica) FinishChecks() { r.aside.FinishChecks() }

func (r *Replica) BeginCheckpoint() { r.aside.BeginCheckpoint() }

func (r *Replica) KeepsInAttic(name string) bool { return r.eraser.KeepsInAttic(name) }

func (r *Replica) AtticToRead(listed []string) []string { return r.eraser.AtticToRead(listed) }

func (r *Replica) UnnotedAttic(listed []string) []string { return r.rejoiner.UnnotedAttic(listed) }

func (r *Replica) AdoptAttic(old *Replica, listed []string, commit func([]kv.Write) error) error {
	return r.rejoiner.AdoptAttic(old.rejoiner, listed, commit)
}

func (r *Replica) BackupSigner() (signer *membership.Member, time int64, err error) {
	return r.auditor.BackupSigner()
}

func (r *Replica) Box(name wire.Name) *boxes.Box { return r.boxes.Box(name) }

func (r *Replica) LastReceipt(name wire.Name) (format.Receipt, bool) {
	return r.boxes.LastReceipt(name)
}

func (r *Replica) KeepBoxes(inUse map[wire.Name]bool) { r.boxes.KeepBoxes(inUse) }

func (r *Replica) Swept() int64 { return r.places.Swept() }

func (r *Replica) SetSwept(wall int64) { r.places.SetSwept(wall) }

func (r *Replica) OuterVisits() boxes.OuterVisits { return r.boxes.OuterVisits() }

func (r *Replica) SetOuterVisits(visits boxes.OuterVisits) { r.boxes.SetOuterVisits(visits) }

func (r *Replica) ShowsBranch(p *peers.Peer) bool { return r.alarms.ShowsBranch(p) }

func (r *Replica) UnreportedBranch(p *peers.Peer) bool { return r.alarms.UnreportedBranch(p) }

func (r *Replica) ReportBranch(p *peers.Peer) { r.alarms.ReportBranch(p) }

func (r *Replica) NoteStranger(m *Mail) bool { return r.letters.NoteStranger(m) }

func (r *Replica) Introduction() []byte { return r.letters.Introduction() }

func (r *Replica) WatchRecords() { r.current.WatchRecords() }

func (r *Replica) TakeChangedPaths() (paths []string, known bool) {
	return r.current.TakeChangedPaths()
}

func (r *Replica) LocalOnlyTest() func(path string) bool { return r.acks.LocalOnlyTest() }

func (r *Replica) IsLocalOnly(path string) bool { return r.acks.IsLocalOnly(path) }

func (r *Replica) UncheckedTest() func(path string) bool { return r.acks.UncheckedTest() }

func (r *Replica) TooLargeSince() int64 { return r.summaries.TooLargeSince() }

func (r *Replica) PutChunk(data []byte) format.Hash { return r.stock.PutChunk(data) }

func (r *Replica) Abandon(chunks []format.Hash) { r.stock.Abandon(chunks) }

func (r *Replica) Strays() []format.Hash { return r.stock.Strays() }

func (r *Replica) HoldsChunk(h format.Hash) bool { return r.stock.HoldsChunk(h) }

func (r *Replica) Dismissal(key format.PublicKey, removals []*format.Revision) []byte {
	return r.letters.Dismissal(key, removals)
}

func (r *Replica) DismissalOf(m *Mail) []byte { return r.letters.DismissalOf(m) }

func (r *Replica) RemovalsFirst(batch []*Mail) (groups [][]*Mail) { return r.gate.RemovalsFirst(batch) }

func (r *Replica) RemovalsAgainst(m *Mail) (removals []*format.Revision) {
	return r.gate.RemovalsAgainst(m)
}

func (r *Replica) DismissalOfDepositor(m *Mail) []byte { return r.letters.DismissalOfDepositor(m) }

func (r *Replica) Dismissed() (members []*membership.Member) { return r.letters.Dismissed() }

func (r *Replica) Verdicts() *format.Verdicts { return r.removals.Verdicts() }

func (r *Replica) Dropped(v *format.Verdicts) (members []*membership.Member, blamed bool) {
	return r.removals.Dropped(v)
}

func (r *Replica) Predecessors() (ids []format.DeviceID) { return r.carried.Predecessors() }

func (r *Replica) MaySucceed(old *Replica) bool { return r.rejoiner.MaySucceed(old.rejoiner) }

func (r *Replica) AwaitsEditionOf(p *peers.Peer) bool { return r.stock.AwaitsEditionOf(p) }

func (r *Replica) Paginate(acts []*format.Revision, nodes []*history.Node, limit int, emit func(letter *format.Letter, last bool)) {
	r.letters.Paginate(acts, nodes, limit, emit)
}

func (r *Replica) InTouch() bool { return r.contact.InTouch() }

func (r *Replica) AsksForPredecessors() bool { return r.carried.AsksForPredecessors() }

func (r *Replica) NoteReachOf(old *Replica) { r.rejoiner.NoteReachOf(old.rejoiner) }

func (r *Replica) EmptyAttic(files ...string) error { return r.eraser.EmptyAttic(files...) }

func (r *Replica) EditCount() (count int) { return r.final.EditCount() }

func (r *Replica) StoresFinalHistory() bool { return r.final.StoresFinalHistory() }

func (r *Replica) Glanced() *records.State { return r.aside.Glanced() }

func (r *Replica) Glance(turn txn.Turn, path string, read func(*records.State)) (done bool) {
	return r.aside.Glance(turn, path, read)
}

func (r *Replica) HandingOver() bool { return r.carried.HandingOver() }

func (r *Replica) HandedOver(id format.DeviceID) (brought []format.Brought, ok bool) {
	return r.carried.HandedOver(id)
}

func (r *Replica) HoldsHandOver(id format.DeviceID) bool { return r.contact.HoldsHandOver(id) }

func (r *Replica) NameOf(id format.DeviceID) string { return r.carried.NameOf(id) }

func (r *Replica) OwesHomeVisit() bool { return r.places.OwesHomeVisit() }

func (r *Replica) VisitsHome() bool { return r.places.VisitsHome() }

func (r *Replica) NoteHomeVisit() { r.places.NoteHomeVisit() }

func (r *Replica) CanBequeath() error { return r.rejoiner.CanBequeath() }

func (r *Replica) Inherit(old *Replica, commit func([]kv.Write) error) error {
	return r.rejoiner.Inherit(old.rejoiner, commit)
}

func (r *Replica) HoldsLastCopies() bool { return r.basis.HoldsLastCopies() }

func (r *Replica) ListActs(letter *format.Letter) { r.offers.ListActs(letter) }

func (r *Replica) AskForChain(key format.PublicKey) []byte { return r.letters.AskForChain(key) }

func (r *Replica) NextChainPage(m *Mail) []byte { return r.letters.NextChainPage(m) }

func (r *Replica) ChainPages(readers []*peers.Peer) []*format.Letter {
	return r.letters.ChainPages(readers)
}

func (r *Replica) IsChainPage(m *Mail) bool { return r.gate.IsChainPage(m) }

func (r *Replica) LacksOnlyLostAttachments() bool { return r.contact.LacksOnlyLostAttachments() }

func (r *Replica) AnswerCredentials(m *Mail) []byte { return r.letters.AnswerCredentials(m) }

func (r *Replica) HasCredentials(m *Mail) bool { return r.gate.HasCredentials(m) }

func (r *Replica) MayHaveChunks(p *peers.Peer) bool { return r.stock.MayHaveChunks(p) }

func (r *Replica) HasChunksFor(p *peers.Peer) bool { return r.stock.HasChunksFor(p) }

func (r *Replica) NoteRepeats(m *Mail) (marked bool) { return r.contact.NoteRepeats(m) }

func (r *Replica) MarkPeersBranches() { r.contact.MarkPeersBranches() }

func (r *Replica) Hints() []format.Ref { return r.contact.Hints() }

func (r *Replica) DropHints() { r.contact.DropHints() }

func (r *Replica) MissingChunks() []format.Hash { return r.stock.MissingChunks() }

func (r *Replica) MayLackActsOf(s *format.SignedStatement) bool { return r.contact.MayLackActsOf(s) }

func (r *Replica) Unchanged(p *peers.Peer, heard rollback.Issued) { r.listener.Unchanged(p, heard) }

func (r *Replica) Unsent() []*history.Node { return r.offers.Unsent() }

func (r *Replica) PeerTips() (tips []format.Ref) { return r.offers.PeerTips() }

func (r *Replica) RevisionsFor(p *peers.Peer) []*history.Node { return r.offers.RevisionsFor(p) }

func (r *Replica) RevisionsForCopyOf(p *peers.Peer) []*history.Node {
	return r.offers.RevisionsForCopyOf(p)
}

func (r *Replica) ActsFor(peers ...*peers.Peer) []*format.Revision { return r.offers.ActsFor(peers...) }

func (r *Replica) CheckpointChunksFor(p *peers.Peer) (essential, attachments []format.Hash) {
	return r.offers.CheckpointChunksFor(p)
}

func (r *Replica) MayWant(p *peers.Peer) bool { return r.offers.MayWant(p) }

func (r *Replica) SealedChunksFor(p *peers.Peer) []format.Hash { return r.offers.SealedChunksFor(p) }

func (r *Replica) AttachmentsOf(n *history.Node, p *peers.Peer) []format.Hash {
	return r.offers.AttachmentsOf(n, p)
}

func (r *Replica) FinishOldLetters() (err error) { return r.migrator.FinishOldLetters() }

func (r *Replica) FinishOldDeposit() error { return r.migrator.FinishOldDeposit() }

func (r *Replica) OldParts(head *Mail) []wire.PartID { return r.migrator.OldParts(head) }

func (r *Replica) NeedsRoll() bool { return r.strangers.NeedsRoll() }

func (r *Replica) Outsiders() *format.Outsiders { return r.strangers.Outsiders() }

func (r *Replica) OpenPage(from *peers.Peer, id format.Hash, page *format.Letter) (m *Mail, err error) {
	return r.gate.OpenPage(from, id, page)
}

func (r *Replica) MissesChunk(id format.Hash) bool { return r.stock.MissesChunk(id) }

func (r *Replica) Welcome(id format.DeviceID) ([]byte, error) { return r.letters.Welcome(id) }

func (r *Replica) SponsorWaitLeft() time.Duration { return r.contact.SponsorWaitLeft() }

func (r *Replica) MustFetchFrom(p *peers.Peer) bool { return r.contact.MustFetchFrom(p) }

func (r *Replica) HasRevisionsFor(p *peers.Peer) bool { return r.offers.HasRevisionsFor(p) }

func (r *Replica) HasAnythingFor(p *peers.Peer) bool { return r.offers.HasAnythingFor(p) }

func (r *Replica) Provisional() []format.Ref { return r.removals.Provisional() }

func (r *Replica) AwaitsPurgeCheckpoint() bool { return r.summaries.AwaitsPurgeCheckpoint() }

func (r *Replica) Purges() ([]final.PurgeNote, error) { return r.eraser.Purges() }

func (r *Replica) Subscription(id format.DeviceID) (latest *format.Revision) {
	return r.offers.Subscription(id)
}

func (r *Replica) Removals() uint64 { return r.offers.Removals() }

func (r *Replica) NewsFor(p *peers.Peer) uint64 { return r.offers.NewsFor(p) }

func (r *Replica) OthersNewsFor(p *peers.Peer) uint64 { return r.offers.OthersNewsFor(p) }

func (r *Replica) OthersNewsIsLater(p *peers.Peer) bool { return r.offers.OthersNewsIsLater(p) }

func (r *Replica) Push(p *peers.Peer, limit int) []byte { return r.letters.Push(p, limit) }

func (r *Replica) Awaits(id format.DeviceID) bool { return r.contact.Awaits(id) }

func (r *Replica) PlanRecovery(name string, keepOthers bool, keep ...format.DeviceID) (plan removal.RollPlan, err error) {
	return r.removals.PlanRecovery(name, keepOthers, keep...)
}

func (r *Replica) HomeSecret() crypt.Secret { return r.places.HomeSecret() }

func (r *Replica) AwaitsSnapshotOf(p *peers.Peer) bool { return r.basis.AwaitsSnapshotOf(p) }

func (r *Replica) PlanOverruling(id format.DeviceID, keep ...format.DeviceID) (removal.RollPlan, error) {
	return r.removals.PlanOverruling(id, keep...)
}

func (r *Replica) KnowsOnlyRestoredSponsor() bool { return r.rollback.KnowsOnlyRestoredSponsor() }

func (r *Replica) Outrun(counter uint64) { r.rollback.Outrun(counter) }

func (r *Replica) Mark() kv.Mark { return r.rollback.Mark() }

func (r *Replica) Compare(m kv.Mark) { r.rollback.Compare(m) }

func (r *Replica) CompareOnce(m kv.Mark) { r.rollback.CompareOnce(m) }

func (r *Replica) CompareTenant(last format.DeviceID) { r.rollback.CompareTenant(last) }

func (r *Replica) FoundBehind() { r.rollback.FoundBehind() }

func (r *Replica) ThatFit(items []format.Item) []format.Item { return r.stock.ThatFit(items) }

func (r *Replica) WaitsForRoom() bool { return r.stock.WaitsForRoom() }

func (r *Replica) RestsOnRot() bool { return r.basis.RestsOnRot() }

func (r *Replica) RottedInAttic() []format.Hash { return r.stock.RottedInAttic() }

func (r *Replica) ServerLists(limit int) (acts []*format.Revision, lists []*serverlist.List) {
	return r.places.ServerLists(limit)
}

func (r *Replica) Convicted(server wire.Key) bool { return r.places.Convicted(server) }

func (r *Replica) Rendezvous() (crypt.Secret, *format.Revision) { return r.places.Rendezvous() }

func (r *Replica) LongSilent(p *peers.Peer) bool { return r.contact.LongSilent(p) }

func (r *Replica) Overdue(p *peers.Peer) bool { return r.contact.Overdue(p) }

func (r *Replica) NeverSpoke(p *peers.Peer) bool { return r.contact.NeverSpoke(p) }

func (r *Replica) Counter() uint64 { return r.rollback.Counter() }

func (r *Replica) Recent() []rollback.Issued { return r.rollback.Recent() }

func (r *Replica) Status() status.Status { return r.status.Status() }

func (r *Replica) Missing() int { return r.contact.Missing() }

func (r *Replica) WriteCheckpoint() { r.aside.WriteCheckpoint() }

func (r *Replica) LocalOnly() int { return r.acks.LocalOnly() }

func (r *Replica) Unchecked() (count int) { return r.acks.Unchecked() }

func (r *Replica) Synced(edit format.Hash) bool { return r.acks.Synced(edit) }

func (r *Replica) TakeBack(paper *crypt.Device, files iter.Seq[txn.AtticFile]) (taken int, err error) {
	return r.repairer.TakeBack(paper, files)
}

func (r *Replica) Twin() *peers.Peer { return r.rollback.Twin() }

func (r *Replica) MetCopy() bool { return r.rollback.MetCopy() }

func (r *Replica) Lane() uint8 { return r.rollback.Lane() }

func (r *Replica) MayHaveTwin() bool { return r.rollback.MayHaveTwin() }

func (r *Replica) OwnMarks() []format.Ref { return r.rollback.OwnMarks() }

func (r *Replica) Unapproved() (members []*membership.Member) { return r.strangers.Unapproved() }

func (r *Replica) AwaitsApproval() bool { return r.strangers.AwaitsApproval() }

func (r *Replica) Listed() []*membership.Member { return r.strangers.Listed() }

func (r *Replica) Resumed(name wire.Name) uint64 { return r.boxes.Resumed(name) }

func (r *Replica) AllowDeposits(name wire.Name) { r.boxes.AllowDeposits(name) }

func (r *Replica) Vanished(paper *crypt.Device, files iter.Seq[txn.AtticFile]) (v *unpurge.Vanished, damaged []string, err error) {
	return r.past.Vanished(paper, files)
}

func (r *Replica) NoteHead(box *boxes.Box, place crypt.Secret, slot *wire.Slot, m *Mail) {
	r.boxes.NoteHead(box, place, slot, m)
}

func (r *Replica) OwnLinkKeys() []format.PublicKey { return r.boxes.OwnLinkKeys() }

func (r *Replica) WasOwnKey(key format.PublicKey) bool { return r.boxes.WasOwnKey(key) }

func (r *Replica) NoteFormerKeys(keys []format.PublicKey) { r.boxes.NoteFormerKeys(keys) }

func (r *Replica) MayBeMet(u boxes.Unmet) bool { return r.boxes.MayBeMet(u) }

func (r *Replica) HasUnmet() bool { return r.boxes.HasUnmet() }

func (r *Replica) HasUnopened() bool { return r.boxes.HasUnopened() }

func (r *Replica) NoteUnopened(id format.DeviceID, counter uint64) { r.boxes.NoteUnopened(id, counter) }

func (r *Replica) NoteUnopenedStranger() { r.boxes.NoteUnopenedStranger() }

func (r *Replica) Unread() status.Unread { return r.status.Unread() }

func (r *Replica) UrgentActs(readers []*peers.Peer) []*format.Revision {
	return r.offers.UrgentActs(readers)
}

func (r *Replica) Reached(id format.DeviceID, frontier []format.Ref) bool {
	return r.contact.Reached(id, frontier)
}

func (r *Replica) LacksParts(id format.DeviceID) bool { return r.contact.LacksParts(id) }

func (r *Replica) AwaitsSponsor() bool { return r.contact.AwaitsSponsor() }

func (r *Replica) WantedChunks() []format.Hash { return r.offers.WantedChunks() }

func (r *Replica) Lacks(turn uint64) *format.Lacks { return r.offers.Lacks(turn) }

func (r *Replica) TakeWants(p *peers.Peer, m *Mail) (changed bool) { return r.offers.TakeWants(p, m) }

func (r *Replica) MayWantUnsaid(p *peers.Peer) (chunks []format.Hash) {
	return r.offers.MayWantUnsaid(p)
}

func (r *Replica) MadeAt(o records.Origin) int64 { return r.timeline.MadeAt(o) }

func (r *Replica) MadeBy(o records.Origin) int64 { return r.timeline.MadeBy(o) }

func (r *Replica) EarlierLists() (earlier []places.EarlierList, outdated func() bool) {
	return r.places.EarlierLists()
}

func (r *Replica) HasChangedServers() bool { return r.places.HasChangedServers() }

func (r *Replica) ListsAfter(list *format.Revision) (acts []*format.Revision) {
	return r.offers.ListsAfter(list)
}

func (r *Replica) HeadActs(more []*format.Revision, few bool) []*format.Revision {
	return r.offers.HeadActs(more, few)
}
