package sim

// The rules by which devices that are not peers, or not at one place, hear of each other.
func init() {
	rules = append(rules, []struct{ scenario, file, old, new string }{
		{"suspended-hears-by-mailbox", "exchange/replies.go", "if b.held[id] > 0 &&", "if false &&"},
		{"suspended-by-unknown-recovery", "replica/dismissal.go", "case m.IsFromStranger():", "case false:"},
		{"removed-hears-after-months", "replica/dismissal.go", " && !slices.ContainsFunc(removals, r.isLongStored):", ":"},
		{"recovery-past-lying-servers", "routes/choose.go", "case m.replica.VisitsHome():", "case false:"},
		{"recovery-is-found-on-a-visit-home", "replica/home.go", "= 6 * time.Hour", "= 600 * time.Hour"},
		{"first-address-fills-up", "schedule/mailbox.go", " || !s.hasMoved(l) {", " || true {"},
		{"sleepers-miss-a-renewal-on-relays", "schedule/strangers.go", "		s.takeWho(p, from)\n", ""},
		{"long-chain-by-relay", "schedule/strangers.go", "			answer(page)\n", ""},
		{"long-chain-by-mailbox", "schedule/strangers.go", "case head.Sender == nil && head.Letter != nil:", "case false:"},
		{"long-chain-by-bundle", "exchange/bundle.go", "		seal(page)\n", "		_ = page\n"},
		{"copies-alone", "schedule/twin.go", "		s.openWithTwin(likely)\n", ""},
		{"copies-in-turn", "schedule/twin.go", "		s.leaveForTwin()\n", ""},
		{"copies-far-apart", "schedule/twin.go", "	s.followLane()\n", ""},
	}...)
}
