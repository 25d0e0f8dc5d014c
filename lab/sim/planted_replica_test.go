package sim

// plantedInReplica breaks rules that no script can reach, so that the tests of internal/replica must catch each.
var plantedInReplica = []bug{
	{"checkpoints that lack the same make up for each other", "replica/holes.go", " && !overlap(k.Op.Lacks, other.Op.Lacks)", ""},
	{"control of the replica's tests", "replica/roll.go", "package replica\n", "package replica\n"},

	// The paper key's roll.
	{"paper key brings nobody back", "replica/roll.go", "case slices.Contains(named, m.ID), len", "case m.Paired() && slices.Contains(named, m.ID), len"},
	{"a roll keeps the thief's later cuts", "membership/draft.go", "return d.late[removal] && m != nil", "return false && m != nil"},
	{"any paper key signs a roll", "replica/roll.go", "if paper.Identity.ID() != r.roster.Paper.ID {", "if false {"},
	{"any device signs a roll", "membership/roll.go", " && a.Author == r.Paper.ID\n}\n\n// Rolls", "\n}\n\n// Rolls"},

	{"void removal implies no row", "replica/retired.go", "len(withVoid) > len(all) &&", "false &&"},
	{"removal ahead of its admission implies no row", "replica/retired.go", "return len(all) > len(ofMembers) &&", "return false &&"},
	{"crossed removals keep a known address", "replica/upkeep.go", "\t\tr.moveOn()\n", ""},
	{"locked signer's acts unbounded", "replica/allowance.go", "used+ActSize(rev) > allowed {", "used > allowed && false {"},
	{"backup's signature unchecked", "replica/backup_signature.go", "if !r.Self().LinkSign.Signed(sum, signature.Sig) {", "if sum == (format.Hash{}) {"},
	{"backup's signature leaves out the values", "replica/backup_signature.go", "\t\tentries.Write(w.Value)\n", ""},
	{"backup's signature leaves out its time", "replica/backup_signature.go", "entries.Sum(nil), format.Encode(time))", "entries.Sum(nil))"},

	// Keeps. Only an earlier release signs one that these rules would stop.
	{"a keep answers every removal", "membership/bounds.go", "case b.Removal != nil && answers(b.Removal):", "case b.Removal != nil:"},
	{"any keep applies to a suspended device", "membership/bounds.go", "m.Voucher == nil && r.outright(k) &&", "m.Voucher == nil &&"},

	// Checkpoints.
	{"holes given up ahead of a recovered device", "replica/holes.go", "&& r.awaitsRecoveredDevice() {", "&& false {"},
	{"spine unreadable until it is on disk", "replica/replica.go", "\tr.committed = true\n", "\tclear(r.pending)\n"},
	{"erased to a checkpoint that a peer has replaced", "replica/erase.go", "return slices.Contains(later.Op.After, k.Hash) })", "return false })"},
	{"erased on the word of a peer with other acts", "replica/erase.go", "if r.lacksActsOf(p) || p.Stated", "if p.Stated"},
	{"erased on an earlier release's word", "replica/erase.go", " || p.Stated.Outdated() {", " {"},
	{"synced on an earlier release's word", "replica/vouching.go", " && !p.Stated.Outdated()", ""},
	{"erasing forgets when edits came", "replica/erase.go", "r.arrivalsUnder(k, superseded)", "nil"},
	{"honest lack disputed", "replica/verdict.go", "return slices.ContainsFunc(inputs, gaveUp) &&", "return false && slices.ContainsFunc(inputs, gaveUp) &&"},
	{"checkpoint may leave out attachments", "replica/verdict.go", " || !namesAttachments(k, theirs.state)", ""},
	{"parents' signatures unchecked without a gap", "replica/review.go", " || !r.parentsSigned(k, r.graph)", ""},
	{"salvaged values merged only once", "replica/content.go", "case r.holes.digest != nil:", "case false:"},

	// Checkpoints of the last release, which left out held attachments that seemed lost.
	{"discarded attachment stays local-only", "replica/skipped.go", "return !stays && !k.names(h)", "return !stays && false"},
	{"no checkpoint revives an attachment", "replica/summarize.go", " || r.mustReviveAttachment() ||\n\t\tr.leftOutUnexplained()", ""},
	{"held attachment that turns up stays lost", "replica/skipped.go", "if !stillHolds && ", "if (stillHolds || true) && "},
	{"revived attachment not fetched", "replica/chunks.go", "	r.await(r.revived)\n", ""},
}
