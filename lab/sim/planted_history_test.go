package sim

// plantedInHistory breaks, in turn, each rule of docs/spec/history.md.
var plantedInHistory = []bug{
	// Proving a checkpoint.
	{"spine not compared with the history", "vault/replica/review.go", "!slices.Equal(spine.Chunks(), k.SpineChunks()) ||", "false ||"},
	{"spine not checked across a gap", "vault/history/spine.go", "if !slices.Equal(g.Frontier(), tips) ||", "if false && !slices.Equal(g.Frontier(), tips) &&"},
	{"parents' signatures unchecked", "vault/replica/review.go", "if err != nil || !r.checkpoints.ParentsSigned(k, links) {", "if err != nil || links == nil {"},
	{"fork across a gap not proved", "vault/replica/review.go", "r.local.Graph.Repeats(author) > repeats[author] {", "false && repeats[author] > 0 {"},
	{"fork beside a renewal not proved", "vault/peering/rollback_copies.go", "range unexplained {", "range unexplained[:0] {"},
	{"merged fork beside a renewal not proved", "vault/trust/renewals.go", "if used[l.Seq] {", "if false && used[l.Seq] {"},
	{"erased history judged by numbers", "vault/history/chain.go", "	if hash != r.Hash {", "	if false && hash != r.Hash {"},
	{"spine may open any number of branches", "vault/replica/review.go", "!r.basis.TipsFit(k, links)", "false"},
	{"removed device's bases keep others out", "vault/checkpoint/set.go", "k.Base && cs.trust.Roster().Get(k.Author).Paired()", "k.Base"},
	{"only the newest bases offered", "vault/checkpoint/set.go", "if len(bases) <= format.MaxBases {", "if true {"},

	// Using one.
	{"snapshot taken to have seen a branch", "vault/content/replay.go", "return r.checkpoints.SetOf(k).Has })", "return func(o format.Ref) bool { return r.checkpoints.SetOf(k).Has(o) || o.Seq <= history.TopOf(k.Parents, o.Author) } })"},
	{"snapshot taken to have seen nothing", "vault/content/replay.go", "return r.checkpoints.SetOf(k).Has })", "return r.checkpoints.SetOf().Has })"},
	{"checkpoint supersedes by numbers", "vault/checkpoint/set.go", "\tset := cs.SetOf(k)\n\treturn set.Has(earlier.Ref()) &&",
		"\tset := cs.SetOf(k)\n\treturn k != earlier || set.Has(earlier.Ref()) &&"},
	{"one of concurrent checkpoints used", "vault/checkpoint/set.go", "cs.active = cs.Latest(cs.usable)", "cs.active = cs.usable[max(len(cs.usable)-1, 0):]"},
	{"held edit in a snapshot never lifted", "vault/content/replay.go", "saw, Lifted: in.Asking(in.applier)}", "saw}"},
	{"removed device's checkpoint used", "vault/content/basis.go", "if !applies(k.Ref()) ||", "if false ||"},
	{"checkpoint over late edits used", "vault/content/basis.go", "!m.Paired() && m.ID != bs.local.ID", "false"},
	{"checkpoint over a late checkpoint used", "vault/history/questions.go", "k.HasValues() || k == format.Checkpoint", "k.HasValues()"},
	{"checkpoint used before its snapshot", "vault/content/basis.go", "!bs.chunks.HasAll(k.SnapshotChunks()) || ", ""},
	{"piece reused although it has changed", "vault/content/sealer.go", "\tdata := s.keys.SealBulk(", "for sum, other := range s.byText {\nif sum[0] < 64 {\nreturn other\n}\n}\ndata := s.keys.SealBulk("},
	{"checkpoint written on stale word", "vault/compaction/writer_due.go", "|| !sw.HeardSinceDue() ", ""},
	{"checkpoint written without word", "vault/compaction/writer_due.go", "sw.MisjudgesWait()) && sw.myTurn() ||", "sw.MisjudgesWait()) ||"},

	// Checking one.
	{"snapshot unchecked", "vault/compaction/checker.go", "ours.State.AppliedDigest() == theirs.State.AppliedDigest()", "ours.State != nil"},
	{"false checkpoint not replaced", "vault/compaction/writer_due.go", "sw.basis.NeedsRepair() || ", ""},

	// Holes.
	{"holes not fetched", "vault/wanted/chunks.go", "st.chunks.Await(st.checkpoints.Holes().Wanted)\n\t", ""},
	{"holes given up at once", "vault/compaction/writer.go", "sw.checkpoints.Holes().Digest != nil && !sw.repairer.HolesAreForGood()", "false"},
	{"holes acknowledged", "vault/peering/acks.go", "highest := row.Hole", "highest := uint64(0)"},
	{"void checkpoint's holes acknowledged", "vault/peering/acks.go", "k.Verdict == checkpoint.Refuted || !ak.basis.Applies(k, ak.checkpoints.Applier())", "false && k.Verdict == checkpoint.Refuted"},
	{"holes not warned of", "vault/status/unshown.go", "len(rp.checkpoints.Holes().Edits) + ", ""},
	{"settled in spite of holes", "vault/replica/upkeep.go", "r.status.Unread() != (status.Unread{})", "(status.Unread{Unreadable: r.current.Unreadable()}) != (status.Unread{})"},
	{"holes given up for ever", "vault/checkpoint/set.go", " || cs.makesUpFor(earlier, k) {", " {"},
	{"nothing fetched to make up for holes", "vault/checkpoint/holes.go", "if cs.StillWithout() == nil {", "if true {"},
	{"nothing salvaged", "vault/content/replay_repairs.go", "state.DoWithout(slices.Collect(maps.Values(rd.checkpoints.Holes().Edits)))\n\t\trd.Salvage(state)", "state.DoWithout(slices.Collect(maps.Values(rd.checkpoints.Holes().Edits)))"},
	{"salvaged values applied", "vault/records/salvage.go", "src.standing = quarantined", "src.standing = applied"},
	{"value under a salvaged one comes back", "vault/records/codec/codec.go", "if !slices.Contains(own, id) {", "if own == nil && false {"},
	{"salvaged value replaces what a thief purged", "vault/records/salvage.go", "&& lines[w.Key].MayLeadTo(c) ", ""},
	{"locked device silent on salvaged values", "vault/status/unshown.go", "if k.Op.Salvaged &&", "if false &&"},

	// Erasing.
	{"erased on a timeout", "vault/checkpoint/agreement.go", "if !cs.amongOrUnder(agreedBy[p], k) {", "if !cs.amongOrUnder(agreedBy[p], k) && cs.local.Since(k.Stored) < peers.CheckpointGrace {"},
	{"erased because one peer uses it", "vault/checkpoint/agreement.go", "if !cs.amongOrUnder(agreedBy[p], k) {",
		"if !cs.peers.Any(func(o *peers.Peer) bool { return cs.amongOrUnder(agreedBy[o], k) }) {"},
	{"erased because a peer has", "vault/checkpoint/agreement.go", "if !cs.amongOrUnder(agreedBy[p], k) {", "if !cs.amongOrUnder(agreedBy[p], k) && !cs.peers.Any(func(o *peers.Peer) bool { return slices.Contains(o.Stated.Bases, k.Hash.Short()) }) {"},
	{"confirming a removal frees nothing", "vault/erase/agree.go", "\n\ter.Confirm(removal)\n\ter.tx.Mark(txn.Upkeep", "\n\ter.tx.Mark(txn.Upkeep"},
	{"confirmation lost in a restart", "vault/erase/agree.go", "}\n\ter.Confirm(removal)\n\t", "}\n\ter.ledger().Confirm(removal)\n\t"},
	{"cut reaches under an agreed checkpoint", "vault/checkpoint/agreement.go", "return k.Agreed && k.Verdict != Refuted", "return false"},
	{"agreed checkpoint waits for its keep", "vault/checkpoint/applies.go", "cs.withAgreed(m.ID, tips)", "tips"},
	{"erased what no peer has", "vault/erase/erase.go", "len(er.peers.All()) == 0 || !er.acks.AloneUnder(k)", "true"},
	{"a stop counts in full", "vault/timeline/timeline.go", "min(tl.local.Since(tl.countedUntil()), local.Day).Milliseconds()", "tl.local.Since(tl.countedUntil()).Milliseconds()"},

	// Cuts.
	{"cut without links", "vault/removal/cutproof.go", "if len(proof.Links) > 0 {", "if false {"},
	{"cut without the tips that peers have stated", "vault/removal/cutproof.go", "maxStated = 2 * format.MaxPaired", "maxStated = 0"},

	// The attic.
	{"bodies not in the attic", "vault/checkpoint/attic.go", "\te.Add(kv.Bodies, kv.PosKey(n.Pos), at.local.Body(n))\n", ""},
	{"snapshots not in the attic", "vault/erase/erase.go", "r.dueForAttic(pieces),", "r.dueForAttic(pieces)[:0],"},
	{"piece of a shed snapshot not in the attic", "vault/erase/erase.go", "range er.checkpoints.Bases() {", "range er.checkpoints.Unshed() {"},
	{"attic's attachments deleted", "vault/wanted/chunks.go", "inAttic[h] = true", "inAttic[h] = false"},
	{"attic emptied early", "vault/checkpoint/attic.go", "const AtticKeptFor = 30 * local.Day", "const AtticKeptFor = 28 * local.Day"},
	{"attic never emptied", "vault/replica/upkeep.go", "r.eraser.ExpireAttic()\n\t", ""},

	{"state grows with history", "vault/peering/rollback_counter.go", "rb.state.Issued[max(len(rb.state.Issued)-issuedKept+1, 0):]", "rb.state.Issued"},
}
