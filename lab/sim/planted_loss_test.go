package sim

// plantedInLosses breaks the rules that keep an edit from being erased unread, held without cause, or called synced too soon.
var plantedInLosses = []bug{
	{"edit dropped although the paper key opens it", "vault/replica/awaitkeys.go", " || r.paperKeys()[id]", ""},
	{"locked device silent on the paper key's edits", "vault/replica/awaitkeys.go", "lacksOneOf(r.paperKeys()) || ", ""},
	{"holes given up ahead of their snapshot's key", "vault/replica/holes.go", "if r.awaitsKeyOfBase() {", "if false {"},
	{"hand-over waits for a transfer", "vault/replica/upkeep.go", "	r.handOver(r.asSelf())\n", "	if !fetching {\n		r.handOver(r.asSelf())\n	}\n"},
	{"skipped attachment acknowledged", "vault/replica/synced.go", "if r.mayHaveSkipped(p, n) {", "if false {"},
	{"skipped attachment of an erased edit acknowledged", "vault/replica/synced.go", "if r.mayHaveSkippedErased(p) {", "if false {"},
	{"ended attachment stays local-only", "vault/replica/synced.go", "&& len(r.stillNeeded(n)) == 0 {", "&& false {"},
	{"given-up edit not merged", "vault/replica/makeup.go", "found.edits = append(found.edits, n)", ""},
	{"given-up edit in a snapshot not merged", "vault/replica/makeup.go", "if slices.ContainsFunc(lacked, has) {", "if false {"},
	{"given-up edit erased while locked", "vault/replica/erase.go", " || r.mayBeLastToHave(k) {", " {"},
	{"given-up edit in a snapshot erased while locked", "vault/checkpoint/lastcopy.go", " || slices.ContainsFunc(append(", " || false && slices.ContainsFunc(append("},
	{"a copy outlives the edit that it was made from", "vault/replica/genuine.go", ", Follows: b.Follows}", "}"},
	{"given-up edit synced before a peer has it", "vault/replica/synced.go", " && !r.checkpoints.GivenUpOn(a.peer, n.Ref)", ""},
	{"holes awaited while unpaired", "vault/replica/holes.go", " && r.trust.Self().Paired()", ""},
	{"recovery ends the attic alarm", "vault/replica/identity.go", " && !findings.IsErasedEarly(f)", ""},
	{"value that a late edit replaced stays dead", "vault/replica/genuine.go", "if !k.Provenance.OtherHistory {", "if false {"},
	{"seal not taken back", "vault/replica/takeback.go", "if lacked[seal.Ref()] &&", "if false &&"},
	{"given-up edits not numbered", "vault/replica/summarize.go", "op.Lacks = runsOf(state.Lacks())", "op.Lacks = nil"},
	{"edit written under a key that is ahead of its history", "vault/keys/plan.go", " && f.History.Holds(a.Ref()) {", " {"},
	{"edits held ahead of their cut's tip", "vault/replica/acts.go", "	r.beginProvisional(before)\n", ""},
	{"provisional edits forgotten by a restart", "vault/replica/open.go", ", r.checkpoints.LoadProvisional())", ")"},
	{"provisional edits not warned of", "vault/replica/unshown.go", " + len(r.checkpoints.Provisional())", ""},
	{"provisional edits wait for ever", "vault/replica/provisional.go", "|| silent &&", "|| false && silent &&"},
	{"provisional edits go into a checkpoint", "vault/replica/summarize.go", "if len(r.checkpoints.Provisional()) > 0 {", "if false {"},
}
