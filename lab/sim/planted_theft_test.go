package sim

// oldRulesOfRemoval puts back rules by which earlier releases let a removed device's edit apply. Random thieves must find each.
var oldRulesOfRemoval = []bug{
	{"any removal's bound lets an edit apply", "vault/checkpoint/applies.go", "tips = cs.local.Graph.Meet(m.ID, tips, cs.trust.AllowedBy(b))", "tips = slices.Concat(tips, cs.trust.AllowedBy(b))"},
	{"having erased is a reason to use a checkpoint", "vault/checkpoint/checkpoint.go", "return k.Erased && !k.Judged", "return k.Erased"},
	{"erased past an unconfirmed removal", "vault/agreement/plan.go", " && len(unconfirmed) == 0 {", " {"},
	{"keep by the clock", "vault/removal/keeps.go", "if content && v.shown(n.Ref) {",
		"if a := v.bound.Removal; content && (v.shown(n.Ref) || a != nil && n.Pos <= v.trust.Get(a.Hash).Pos && n.Stored <= a.Time) {"},
}

// plantedInTheft breaks the rules of removal in ways that those scripts have not been seen to reach.
var plantedInTheft = []bug{
	{"a removal that does not count does not bind", "vault/membership/bounds.go", "|| !cutBy.allow(a) }", "|| !r.Counts(a) }"},
	{"a roll sets aside the removals of its list", "vault/membership/roll.go", "signer.Paper || trusted[signer] != nil ||", "signer.Paper ||"},
	{"a roll heeds the removals of those left out", "vault/membership/roll.go", "signer.Paper || trusted[signer] != nil ||", "signer != nil ||"},
	{"a roll lets in what it has missed", "vault/membership/roll.go", "return slices.Contains(a.Op.After, h.Hash) && cuts.allow(a)", "return cuts.allow(a)"},
	{"one of two crossed rolls wins", "vault/membership/roll.go", "if r.Settles(h.Revision) {", "if r.Settles(h.Revision) || r.heads != nil {"},
	{"a roll is taken only from a peer", "vault/replica/mail.go", "		r.takeRolls(m)\n", ""},
	{"a roll's cuts need their tips", "vault/replica/roll.go", "r.removals.ProveCuts(op, r.trust.LatestCuts(op.Cuts))\n\t", ""},
	{"a roll comes with a folder that is paired again", "vault/recovery/rejoin.go", " || h.trust.Roster().IsRoll(rev) {", " {"},
	{"renewal of a removed device approved", "vault/trust/removals.go", "case ac.roster.RenewsRemoved(m):", "case false:"},
	{"approval pairs other devices too", "vault/trust/removals.go", "if others != nil {", "if false {"},
	{"genuine values not copied", "vault/replica/upkeep.go", "r.repairer.CopyGenuine()\n\t", ""},
	{"purge forgotten with its checkpoint", "vault/old/repair/genuine.go", "if lacked[purge.Ref] {", "if false {"},
}
