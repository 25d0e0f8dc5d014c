package sim

// plantedInLosses breaks the rules that keep an edit from being erased unread, held without cause, or called synced too soon.
var plantedInLosses = []bug{
	{"edit dropped although the paper key opens it", "vault/content/access.go", " || ak.paperKeys()[id]", ""},
	{"locked device silent on the paper key's edits", "vault/content/access.go", "lacksOneOf(ak.paperKeys()) || ", ""},
	{"holes given up ahead of their snapshot's key", "vault/old/repair/holes.go", "rp.access.AwaitsKeyOfBase()", "false"},
	{"hand-over waits for a transfer", "vault/replica/upkeep.go", "r.rejoiner.HandOver(r.secrets())", "if !fetching {\n\t\tr.rejoiner.HandOver(r.secrets())\n\t}"},
	{"skipped attachment acknowledged", "vault/peering/acks.go", "ak.mayHaveSkipped(p, n)", "false"},
	{"skipped attachment of an erased edit acknowledged", "vault/peering/acks.go", "ak.mayHaveSkippedErased(p)", "false"},
	{"ended attachment stays local-only", "vault/peering/acks.go", "len(ak.StillNeeded(n)) == 0", "false"},
	{"given-up edit not merged", "vault/old/repair/makeup.go", "\n\t\t\tfound.Edits = append(found.Edits, n)\n\t\t", "\n\n\t\t"},
	{"given-up edit in a snapshot not merged", "vault/old/repair/makeup.go", "if slices.ContainsFunc(lacked, has) {", "if false {"},
	{"given-up edit erased while locked", "vault/erase/erase.go", "|| er.basis.MayBeLastToHave(k) ", ""},
	{"given-up edit in a snapshot erased while locked", "vault/checkpoint/lastcopy.go", " || slices.ContainsFunc(append(", " || false && slices.ContainsFunc(append("},
	{"a copy outlives the edit that it was made from", "vault/old/repair/genuine.go", ", Follows: b.Follows}", "}"},
	{"given-up edit synced before a peer has it", "vault/peering/acks.go", "!ak.checkpoints.GivenUpOn(a.peer, n.Ref) && ", ""},
	{"holes awaited while unpaired", "vault/old/repair/holes.go", " && rp.trust.Self().Paired()", ""},
	{"recovery ends the attic alarm", "vault/replica/identity.go", " && !findings.IsErasedEarly(f)", ""},
	{"value that a late edit replaced stays dead", "vault/old/repair/genuine.go", "if !k.Provenance.OtherHistory {", "if false {"},
	{"seal not taken back", "vault/old/repair/takeback.go", "if lacked[seal.Ref()] &&", "if false &&"},
	{"given-up edits not numbered", "vault/compaction/writer.go", "content.RunsOf(state.Lacks())", "nil"},
	{"edit written under a key that is ahead of its history", "vault/keys/plan.go", " && f.History.Holds(a.Ref()) {", " {"},
	{"edits held ahead of their cut's tip", "vault/replica/acts.go", "r.removals.BeginProvisional(before)\n\t", ""},
	{"provisional edits forgotten by a restart", "vault/replica/open.go", ", r.checkpoints.LoadProvisional())", ")"},
	{"provisional edits not warned of", "vault/status/unshown.go", "len(rp.checkpoints.Provisional()) + ", ""},
	{"provisional edits wait for ever", "vault/removal/provisional.go", "|| silent &&", "|| false && silent &&"},
	{"provisional edits go into a checkpoint", "vault/compaction/writer.go", "len(sw.checkpoints.Provisional()) > 0", "false"},
}
