package sim

// The rules by which a vault gets past mailboxes that are dead, full or withholding.
func init() {
	rules = append(rules, []struct{ scenario, file, old, new string }{
		{"outer-mailbox-in-turns", "sync/reach/reach.go", "case mayWrite && unsent, ", "case false && unsent, "},
		{"outer-mailbox-in-turns", "sync/reach/reach.go", "case silence >= pace && (", "case false && ("},
		{"outer-mailbox-is-read-in-its-turn", "sync/reach/reach.go", "return Glance", "return None"},
		{"outer-mailbox-when-few-work", "sync/reach/reach.go", "if f.Working < Enough && p.Away", "if false && p.Away"},
		{"outer-mailboxes-stand-in-for-six", "sync/reach/reach.go", "case v.stranded && f.Online:", "case false:"},
		{"large-deposit-passes-hidden-mailboxes", "sync/reach/reach.go", "return WriteAll //", "return Write //"},
		{"drawer-device-makes-few-visits", "sync/reach/reach.go", " && f.since(p.SpokeAt) < drawerAfter", ""},
		{"full-mailboxes-get-stand-ins", "sync/schedule/link/box.go", "limit != 0 && limit != wire.LimitQuota", "false"},
		{"first-wake-passes-black-holes", "sync/schedule/tuning/tuning.go", "HedgeAfter = time.Second", "HedgeAfter = time.Minute"},
		{"quick-answer-spares-no-liar", "sync/schedule/deposit.go", "l.Box.Witness = true", "l.Box.Witness = false"},
		{"vault-moves-before-the-cap", "sync/schedule/dial.go", " || l.NearCap", ""},
		{"outage-brings-no-outer-visits", "sync/reach/reach.go", "f.Hurry || f.Online && (!f.Crowded || f.Working == 0)", "true"},
	}...)
}
