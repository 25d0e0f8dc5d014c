package sim

// plantedInLosses breaks the rules that keep an edit from being erased unread, held without cause, or called synced too soon.
var plantedInLosses = []bug{
	{"edit dropped although the paper key opens it", "replica/awaitkeys.go", " || r.paperKeys()[id]", ""},
	{"locked device silent on the paper key's edits", "replica/awaitkeys.go", "lacksOneOf(r.paperKeys()) || ", ""},
	{"holes given up ahead of their snapshot's key", "replica/holes.go", "if r.awaitsKeyOfBase() {", "if false {"},
	{"erasing forgets when held edits came", "replica/erase.go", "	k.Arrivals = r.heldArrivals(k, superseded)\n", ""},
	{"erased edits kept whenever they came", "replica/arrivals.go", " && r.inTime(m, a.Pos, a.Stored)", ""},
	{"hand-over waits for a transfer", "replica/upkeep.go", "	r.handOver(r.asSelf())\n", "	if !fetching {\n		r.handOver(r.asSelf())\n	}\n"},
	{"skipped attachment acknowledged", "replica/synced.go", "if r.mayHaveSkipped(p, n) {", "if false {"},
	{"skipped attachment of an erased edit acknowledged", "replica/synced.go", "if r.mayHaveSkippedErased(p) {", "if false {"},
	{"ended attachment stays local-only", "replica/synced.go", "&& len(r.stillNeeded(n)) == 0 {", "&& false {"},
	{"discarded attachment stays local-only", "replica/skipped.go", "return !stays && !k.names(h)", "return !stays && false"},
	{"given-up edit not copied", "replica/upkeep.go", "	r.copyGivenUp()\n", ""},
	{"given-up edit in a snapshot not copied", "replica/makeup.go", "erased[ref] = true", "erased[ref] = false"},
	{"given-up edit erased while locked", "replica/erase.go", " && !r.mayHaveGivenUpEdits()", ""},
	{"copy of a given-up edit left out", "records/load.go", " && !merged.lacks[b.Original]", ""},
	{"no checkpoint revives an attachment", "replica/summarize.go", " || r.mustReviveAttachment()", ""},
	{"held attachment that turns up stays lost", "replica/skipped.go", "if !stillHolds && ", "if (stillHolds || true) && "},
	{"revived attachment not fetched", "replica/chunks.go", "	r.await(r.revived)\n", ""},
	{"edits held ahead of their cut's tip", "replica/acts.go", "	r.beginProvisional(before)\n", ""},
	{"provisional edits forgotten by a restart", "replica/open.go", "return r.loadProvisional()", "return nil"},
	{"provisional edits not warned of", "replica/unshown.go", " + len(r.provisional)", ""},
	{"provisional edits wait for ever", "replica/provisional.go", "|| silent &&", "|| false && silent &&"},
	{"provisional edits go into a checkpoint", "replica/summarize.go", "if len(r.provisional) > 0 {", "if false {"},
}
