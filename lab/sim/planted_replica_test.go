package sim

// plantedInReplica breaks rules that no script can reach, so that the tests of internal/vault/replica must catch each.
var plantedInReplica = []bug{
	{"home is seldom visited", "vault/servers/places_home.go", "= 6 * time.Hour", "= 600 * time.Hour"},
	{"checkpoints that lack the same make up for each other", "vault/checkpoint/holes.go", " && !overlap(k.Op.Lacks, other.Op.Lacks)", ""},
	{"control of the replica's tests", "vault/replica/roll.go", "package replica\n", "package replica\n"},

	// The paper key's roll.
	{"paper key brings nobody back", "vault/removal/roll.go", "case slices.Contains(named, m.ID), len", "case m.Paired() && slices.Contains(named, m.ID), len"},
	{"a roll keeps the thief's later cuts", "vault/membership/draft.go", "return d.late[removal] && m != nil", "return false && m != nil"},
	{"any paper key signs a roll", "vault/replica/roll.go", "if paper.Identity.ID() != r.trust.Roster().Paper.ID {", "if false {"},
	{"any device signs a roll", "vault/membership/roll.go", " && a.Author == r.Paper.ID\n}\n\n// Rolls", "\n}\n\n// Rolls"},

	{"void removal implies no row", "vault/trust/retired.go", "len(withVoid) > len(all) &&", "false &&"},
	{"removal ahead of its admission implies no row", "vault/trust/retired.go", "return len(all) > len(ofMembers) &&", "return false &&"},
	{"crossed removals keep a known address", "vault/replica/upkeep.go", "\t\tr.moveOn()\n", ""},
	{"locked signer's acts unbounded", "vault/trust/allowance.go", "used+ActSize(rev) > allowed {", "used > allowed && false {"},
	{"backup's signature unchecked", "vault/recovery/backup_signature.go", "!au.trust.Self().LinkSign.Signed(sum, signature.Sig)", "sum == (format.Hash{})"},
	{"backup's signature leaves out the values", "vault/recovery/backup_signature.go", "\t\tentries.Write(w.Value)\n", ""},
	{"backup's signature leaves out its time", "vault/recovery/backup_signature.go", "entries.Sum(nil), format.Encode(time))", "entries.Sum(nil))"},

	// Keeps. Only an earlier release signs one that these rules would stop.
	{"a keep answers every removal", "vault/membership/bounds.go", "case b.Removal != nil && answers(b.Removal):", "case b.Removal != nil:"},
	{"any keep applies to a suspended device", "vault/membership/bounds.go", "m.Voucher == nil && r.outright(k) &&", "m.Voucher == nil &&"},

	// Checkpoints.
	{"holes given up ahead of a recovered device", "vault/old/repair/holes.go", "rp.awaitsRecoveredDevice()", "false"},
	{"spine unreadable until it is on disk", "vault/txn/txn.go", "\ttx.batch, tx.committed = Batch{}, true\n", "\ttx.batch = Batch{}\n\tclear(tx.pending)\n"},
	{"erased to a checkpoint that a peer has replaced", "vault/erase/erase.go", "return slices.Contains(later.Op.After, k.Hash) })", "return false })"},
	{"erased on the word of a peer with other acts", "vault/checkpoint/agreement.go", "if cs.peers.LacksActsOf(p) || !cs.peers", "if !cs.peers"},
	{"erased on an earlier release's word", "vault/checkpoint/agreement.go", " || !cs.peers.Vouches(p) {", " || !cs.peers.Vouches(p) && !p.Stated.Outdated() {"},
	{"synced on an earlier release's word", "vault/peers/holdings.go", " && !p.Stated.Outdated()", ""},
	{"erasing forgets when edits came", "vault/erase/erase.go", "er.arrivalsUnder(k, superseded),", "nil,"},
	{"honest lack disputed", "vault/compaction/checker.go", "return slices.ContainsFunc(inputs, gaveUp) &&", "return false && slices.ContainsFunc(inputs, gaveUp) &&"},
	{"checkpoint may leave out attachments", "vault/compaction/checker.go", "|| !checkpoint.NamesAttachments(k, theirs.State.AppliedAttachments()) ", ""},
	{"parents' signatures unchecked without a gap", "vault/replica/review.go", " || !r.checkpoints.ParentsSigned(k, r.local.Graph)", ""},
	{"salvaged values merged only once", "vault/replica/content.go", "case r.checkpoints.Holes().Digest != nil:", "case false:"},

	// Checkpoints of release 0.4.0, which left out held attachments that seemed lost.
	{"discarded attachment stays local-only", "vault/peering/acks_skipped.go", "return !stays && !k.Names(h)", "return !stays && false"},
	{"no checkpoint revives an attachment", "vault/compaction/writer_due.go", "sw.MustReviveAttachment() ||\n\t\tsw.checkpoints.LeftOutUnexplained() || ", ""},
	{"held attachment that turns up stays lost", "vault/compaction/writer_due.go", "if !stillHolds && ", "if (stillHolds || true) && "},
	{"revived attachment not fetched", "vault/wanted/chunks.go", "st.chunks.Await(st.revived)\n\t", ""},
}
