package sim

// plantedInHistory breaks, in turn, each rule of docs/history.md.
var plantedInHistory = []bug{
	// Proving a checkpoint.
	{"spine not compared with the history", "vault/replica/review.go", "!slices.Equal(spine.Chunks(), k.SpineChunks()) ||", "false ||"},
	{"spine not checked across a gap", "vault/history/spine.go", "if !slices.Equal(g.Frontier(), tips) ||", "if false && !slices.Equal(g.Frontier(), tips) &&"},
	{"parents' signatures unchecked", "vault/replica/review.go", "if err != nil || !r.checkpoints.ParentsSigned(k, links) {", "if err != nil || links == nil {"},
	{"fork across a gap not proved", "vault/replica/review.go", "r.local.Graph.Repeats(author) > repeats[author] {", "false && repeats[author] > 0 {"},
	{"fork beside a renewal not proved", "vault/replica/copies.go", "range unexplained {", "range unexplained[:0] {"},
	{"merged fork beside a renewal not proved", "vault/trust/renewals.go", "if used[l.Seq] {", "if false && used[l.Seq] {"},
	{"erased history judged by numbers", "vault/history/chain.go", "	if hash != r.Hash {", "	if false && hash != r.Hash {"},
	{"spine may open any number of branches", "vault/replica/review.go", "if !r.tipsFit(k, links) {", "if false {"},
	{"removed device's bases keep others out", "vault/checkpoint/set.go", "k.Base && cs.trust.Roster().Get(k.Author).Paired()", "k.Base"},
	{"only the newest bases offered", "vault/checkpoint/set.go", "if len(bases) <= format.MaxBases {", "if true {"},

	// Using one.
	{"snapshot taken to have seen a branch", "vault/replica/replay.go", "return r.checkpoints.SetOf(k).Has })", "return func(o format.Ref) bool { return r.checkpoints.SetOf(k).Has(o) || o.Seq <= history.TopOf(k.Parents, o.Author) } })"},
	{"snapshot taken to have seen nothing", "vault/replica/replay.go", "return r.checkpoints.SetOf(k).Has })", "return r.checkpoints.SetOf().Has })"},
	{"checkpoint supersedes by numbers", "vault/checkpoint/set.go", "\tset := cs.SetOf(k)\n\treturn set.Has(earlier.Ref()) &&",
		"\tset := cs.SetOf(k)\n\treturn k != earlier || set.Has(earlier.Ref()) &&"},
	{"one of concurrent checkpoints used", "vault/checkpoint/set.go", "cs.active = cs.Latest(cs.usable)", "cs.active = cs.usable[max(len(cs.usable)-1, 0):]"},
	{"held edit in a snapshot never lifted", "vault/replica/replay.go", ", Lifted: in.asking(in.applier)}", "}"},
	{"removed device's checkpoint used", "vault/replica/review.go", "if !applies(k.Ref()) ||", "if false ||"},
	{"checkpoint over late edits used", "vault/replica/review.go", "return !m.Paired() && m.ID != r.local.ID &&", "return false &&"},
	{"checkpoint over a late checkpoint used", "vault/history/questions.go", "k.HasValues() || k == format.Checkpoint", "k.HasValues()"},
	{"checkpoint used before its snapshot", "vault/replica/review.go", "!r.chunks.HasAll(k.SnapshotChunks()) ||", ""},
	{"piece reused although it has changed", "vault/snapshot/sealer.go", "\tdata := s.keys.Seal(", "for sum, other := range s.byText {\nif sum[0] < 64 {\nreturn other\n}\n}\ndata := s.keys.Seal("},
	{"checkpoint written on stale word", "vault/replica/summarize.go", " || !r.heardSinceDue() {", " {"},
	{"checkpoint written without word", "vault/replica/summarize.go", ") && r.myTurn()", ")"},

	// Checking one.
	{"snapshot unchecked", "vault/replica/verdict.go", "ours.state.AppliedDigest() == theirs.state.AppliedDigest() ||", "ours.state != nil ||"},
	{"false checkpoint not replaced", "vault/replica/summarize.go", "r.needsRepair() ||", ""},

	// Holes.
	{"holes not fetched", "vault/replica/chunks.go", "\tr.chunks.Await(r.checkpoints.Holes().Wanted)\n", ""},
	{"holes given up at once", "vault/replica/summarize.go", "r.checkpoints.Holes().Digest != nil && !r.holesAreForGood() {", "false {"},
	{"holes acknowledged", "vault/replica/synced.go", "highest := row.Hole", "highest := uint64(0)"},
	{"void checkpoint's holes acknowledged", "vault/replica/synced.go", "if k.Verdict == checkpoint.Refuted || !r.checkpointApplies(k, r.checkpoints.Applier()) {", "if false && k.Verdict == checkpoint.Refuted {"},
	{"holes not warned of", "vault/replica/unshown.go", "absent := len(r.checkpoints.Holes().Edits) + ", "absent := "},
	{"settled in spite of holes", "vault/replica/unshown.go", "r.Unread() != (Unread{}) {", "r.unreadable > 0 {"},
	{"holes given up for ever", "vault/checkpoint/set.go", " || cs.makesUpFor(earlier, k) {", " {"},
	{"nothing fetched to make up for holes", "vault/checkpoint/holes.go", "if cs.StillWithout() == nil {", "if true {"},
	{"nothing salvaged", "vault/replica/holes.go", "		r.salvage(state)\n", ""},
	{"salvaged values applied", "vault/records/salvage.go", "src.standing = quarantined", "src.standing = applied"},
	{"value under a salvaged one comes back", "vault/records/codec/codec.go", "if !slices.Contains(own, id) {", "if own == nil && false {"},
	{"salvaged value replaces what a thief purged", "vault/records/salvage.go", "&& lines[w.Key].MayLeadTo(c) ", ""},
	{"locked device silent on salvaged values", "vault/replica/unshown.go", "if k.Op.Salvaged &&", "if false &&"},

	// Erasing.
	{"erased on a timeout", "vault/checkpoint/agreement.go", "if !cs.amongOrUnder(agreedBy[p], k) {", "if !cs.amongOrUnder(agreedBy[p], k) && cs.local.Since(k.Stored) < peers.CheckpointGrace {"},
	{"erased because one peer uses it", "vault/checkpoint/agreement.go", "if !cs.amongOrUnder(agreedBy[p], k) {",
		"if !cs.peers.Any(func(o *peers.Peer) bool { return cs.amongOrUnder(agreedBy[o], k) }) {"},
	{"erased because a peer has", "vault/checkpoint/agreement.go", "if !cs.amongOrUnder(agreedBy[p], k) {", "if !cs.amongOrUnder(agreedBy[p], k) && !cs.peers.Any(func(o *peers.Peer) bool { return slices.Contains(o.Stated.Bases, k.Hash.Short()) }) {"},
	{"confirming a removal frees nothing", "vault/replica/agree.go", "	r.confirm(removal)\n", ""},
	{"confirmation lost in a restart", "vault/replica/agree.go", "	r.confirm(removal)\n", "	r.ledger().Confirm(removal)\n"},
	{"cut reaches under an agreed checkpoint", "vault/checkpoint/agreement.go", "return k.Agreed && k.Verdict != Refuted", "return false"},
	{"agreed checkpoint waits for its keep", "vault/checkpoint/applies.go", "cs.withAgreed(m.ID, tips)", "tips"},
	{"erased what no peer has", "vault/replica/erase.go", "len(r.peers.All()) == 0 || !r.aloneUnder(k)", "true"},
	{"a stop counts in full", "vault/replica/age.go", "min(r.local.Since(r.state.AgedAt), local.Day)", "r.local.Since(r.state.AgedAt)"},

	// Cuts.
	{"cut without links", "vault/replica/cutproof.go", "if len(proof.Links) > 0 {", "if false {"},
	{"cut without the tips that peers have stated", "vault/replica/cutproof.go", "min(len(proof.Stated), maxStated/len(cuts))", "0"},

	// The attic.
	{"bodies not in the attic", "vault/attic/attic.go", "\te.Add(kv.Bodies, kv.PosKey(n.Pos), at.local.Body(n))\n", ""},
	{"snapshots not in the attic", "vault/replica/erase.go", "r.dueForAttic(k, pieces),", "r.dueForAttic(k, pieces)[:0],"},
	{"piece of a shed snapshot not in the attic", "vault/replica/erase.go", "if erasing[h] && !k.Base", "if false && !k.Base"},
	{"attic's attachments deleted", "vault/replica/chunks.go", "inAttic[h] = true", "inAttic[h] = false"},
	{"attic emptied early", "vault/attic/attic.go", "const KeptFor = 30 * local.Day", "const KeptFor = 28 * local.Day"},
	{"attic never emptied", "vault/replica/upkeep.go", "	r.expireAttic()\n", ""},

	{"state grows with history", "vault/replica/statement.go", "r.state.Issued[max(len(r.state.Issued)-issuedKept+1, 0):]", "r.state.Issued"},
}
