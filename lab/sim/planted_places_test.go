package sim

// The rules by which devices that are not peers, or not at one place, hear of each other.
func init() {
	rules = append(rules, []struct{ scenario, file, old, new string }{
		{"suspended-hears-by-mailbox", "sync/exchange/replies.go", "if b.held[id] > 0 &&", "if false &&"},
		{"suspended-by-unknown-recovery", "vault/letters/meeting_dismissal.go", "case m.IsFromStranger():", "case false:"},
		{"removed-hears-after-months", "vault/letters/meeting_dismissal.go", "membership.Removed && !slices.ContainsFunc(removals, mayLackWord):", "membership.Removed && !slices.ContainsFunc(removals[:0], mayLackWord):"},
		{"word-of-a-recovery-is-left-again", "sync/routes/choose.go", "m.replica.Places.VisitsHome():", "false:"},
		{"first-address-fills-up", "sync/schedule/mailbox.go", " || !dp.hasMoved(l) {", " || true {"},
		{"sleepers-miss-a-renewal-on-relays", "sync/schedule/strangers.go", "		s.speaker.takeWho(p, from)\n", ""},
		{"long-chain-by-relay", "sync/schedule/strangers.go", "			answer(page)\n", ""},
		{"long-chain-by-mailbox", "sync/schedule/strangers.go", "case head.Letter != nil && !head.Sender.Paired() &&", "case false &&"},
		{"long-chain-by-bundle", "sync/exchange/bundle.go", "		seal(page)\n", "		_ = page\n"},
		{"copies-alone", "sync/schedule/twin.go", "		rv.openWithTwin(likely)\n", ""},
		{"copies-in-turn", "sync/schedule/twin.go", "		rv.leaveForTwin()\n", ""},
		{"copies-far-apart", "sync/schedule/twin.go", "	rv.followLane()\n", ""},
	}...)
}
