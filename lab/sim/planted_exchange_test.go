package sim

import (
	"slices"
	"strconv"
	"testing"
)

// rules lists, for each rule of the exchange, a change that takes it out and the scenario that then fails.
var rules = []struct{ scenario, file, old, new string }{
	{"download-in-short-wakes", "schedule/download.go", "		s.partial().Save()\n", ""},
	{"upload-in-short-wakes", "exchange/deposit.go", "b.held[p.Part] = int(p.Size)\n", "b.held[p.Part] = 0\n"},
	{"restored-after-two-kills", "schedule/deposit.go", "		s.traceUpTo = own[len(own)-1].Pos\n", ""},
	{"calls-for-an-absent-peer-slow-down", "schedule/tuning.go", "awayGap: 26 * time.Second", "awayGap: 20 * time.Second"},
	{"transfer-changes-path", "schedule/download.go", "		s.partial().Save()\n", ""},
	{"password-passes-attachment", "schedule/pace.go", "return p.window\n", "return tuning.maxWindow\n"},
	{"attachment-goes-up-once", "schedule/serve.go", "return s.readerRate >", "return true || s.readerRate >"},
	{"backlog-goes-up-once", "schedule/serve.go", "case r.Range.Idle ||", "case true ||"},
	{"attachment-moves-on-at-each-wake", "schedule/attach.go", " && lacks(o) > 0\n", "\n"},
	{"attachment-reaches-more-mailboxes", "schedule/attach.go", "s.spreading = 0, true", "s.spreading = 0, false"},
	{"acts-cross-once", "replica/listed.go", "return p.HasListed() && p.listed", "return false && p.listed"},
	{"acts-are-mentioned", "exchange/letters.go", "	pages := actPages(acts, livePage)", "	clear(mentioned)\n	pages := actPages(acts, livePage)"},
	{"urgent-acts-go-once", "schedule/brief.go", "{ return !due[a] }", "{ return false }"},
	{"chatter-fills-a-slow-link", "schedule/focus.go", "if !slices.ContainsFunc(partners, s.mustFetchFrom) ||", "if true ||"},
	{"restored-device-calls-old-name", "schedule/call.go", "self = self || unpaired &&", "self = self || false && unpaired &&"},
	{"restored-device-knows-nobody", "schedule/brief.go", "if l.open && slices", "if false && slices"},
	{"dismissal-answers-unknown-approval", "replica/dismissal.go", " || m.Sender.Standing() == membership.Suspended", ""},
	{"lost-attachment-is-not-local-only", "replica/synced.go", "|| foreign)", "|| false && foreign)"},
	{"holder-deposits-for-lost-author", "schedule/deposit.go", "leftToOthers := b.Covers(p.Peer) ||", "leftToOthers := !s.ownNews ||"},
	{"deposit-has-ancestors", "exchange/plan.go", "			needs = append(needs, need{n, p, true})\n", "if n.Local { needs = append(needs, need{n, p, true}) }\n"},
	{"acknowledgement-waits-in-mailbox", "schedule/deposit.go", "(s.absent(p) || s.passed(p.unconfirmedAt))", "s.absent(p)"},
	{"statement-voids-word", "schedule/observer.go", "	s.x.Unspare(known)\n", ""},
	{"another-takes-over-calling", "schedule/call.go", "s.now + tuning.awayGap + tuning.callSlack\n", "s.now + tuning.beacon\n"},
	{"both-relays-silent", "schedule/call.go", "		s.repeatByMailbox(lost)\n", ""},
	{"crowded-mailbox-gets-no-stand-in", "schedule/dial.go", "c.Slow || s.crowdUntil > s.now", "c.Slow"},
	{"crowded-mailbox-gets-no-stand-in", "schedule/dial.go", "crowdFor = 25 * time.Second", "crowdFor = time.Minute"},
	{"split-at-a-new-address", "schedule/deposit.go", "		s.showNewSlots()\n", ""},
	{"removed-after-a-reply", "exchange/deposit.go", " || slices.Contains(b.memory().RepliedTo, m.LinkDH)\n", "\n"},
	{"unanswered-reads", "exchange/mailbox.go", "	b.releaseAwaited()\n", ""},
	{"removal-ahead-of-admission", "replica/retired.go", "return len(all) > len(ofMembers) &&", "return false &&"},
	{"receipt-survives-crash", "schedule/deposit.go", "		write.Receipts = s.receipts()\n", ""},
}

// TestPlantedRules requires that each rule's text is where the list says, and with -plant that its scenario fails without it.
func TestPlantedRules(t *testing.T) {
	var cache buildCache
	if *plant {
		cache = warmCache(t)
	}
	for _, rule := range rules {
		t.Run(rule.scenario, func(t *testing.T) {
			t.Parallel()
			b := bug{rule.scenario, rule.file, rule.old, rule.new}
			if b.source(t); !*plant {
				return
			}
			m := mutant{t: t, cache: cache.linkedCopy(t), overlay: b.overlay(t)}
			catcher, _ := m.simulate([]string{"--seeds", strconv.Itoa(raceSeeds), "scenarios/" + rule.scenario + ".txt"})
			if slices.Contains(uncaught, b.name) {
				expectUncaught(t, catcher)
			} else if catcher == nil {
				t.Error("the scenario does not need the rule")
			}
		})
	}
}
