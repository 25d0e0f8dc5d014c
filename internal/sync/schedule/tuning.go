package schedule

import (
	"time"

	"keystead.example/keystead/internal/sync/gauge"
)

// tuning holds every wait and pace. These decide when things happen, never what is accepted, and another
// implementation may choose others as long as it keeps the promise of 30 seconds.
var tuning = struct {
	// idleWake is the longest between flushes, and clockJump the least gap between the two clocks that counts as a sleep.
	idleWake, clockJump time.Duration
	// An acknowledgement or a peer's receipt is written within ackSave, and other things heard within lazySave.
	ackSave, lazySave time.Duration
	// slotSave is how soon a check-in or a peer's fresh statement is noted on disk, after those that usually follow it.
	slotSave time.Duration
	// checkpointDelay keeps the making of a checkpoint out of the way of the edit that calls for it.
	checkpointDelay time.Duration
	// proofWait is how long an alarm waits for the revisions that prove it.
	proofWait time.Duration
	// roomCheck is how soon a device notices that its disk has room again.
	roomCheck time.Duration

	// An answer is waited for during patienceTrips round trips, within these bounds.
	patienceTrips            int
	minPatience, maxPatience time.Duration
	// lateFor is how long a late answer lengthens that, and calmAfter how long it puts off standby.
	lateFor, calmAfter time.Duration
	// stragglerWait is the least wait for a peer's acknowledgement, once another's has shown that the paths work.
	stragglerWait time.Duration
	// trailFor is how long a relay that was far behind another path is not relied on alone.
	trailFor time.Duration
	// liveFor is how long a statement counts as new, and a peer that spoke is expected to go on.
	liveFor time.Duration
	// gather is how long answers wait for each other while devices return together, and wordWait acknowledgements.
	gather, wordWait time.Duration
	// headStart is how long an edit has the link to itself before a deposit follows.
	headStart time.Duration
	// holderWait is how long a revision is left to its author, and a peer that is here may stand still.
	holderWait time.Duration

	// A peer with which something is unsettled is called every presentGap if it is here, and otherwise every awayGap.
	// What may never succeed slows down to the beacon, callLagging after the last change. A wake is over after callSilent.
	presentGap, awayGap     time.Duration
	callLagging, callSilent time.Duration
	// dismissalLife is how long a caller that has answered with a dismissal is then not asked again who it is.
	dismissalLife time.Duration
	// callSlack is how late another device's call may be before this one takes over, and callStagger parts their first ones.
	callSlack, callStagger time.Duration

	// beacon is how often every path is asked afresh. A round counts as over after roundLimit, and peers then have
	// until staleWait before an overdue one is reported.
	beacon, roundLimit, staleWait time.Duration

	// A mailbox that has not answered within mailboxLate gets a stand-in. Its connection is dropped after
	// mailboxDead, which doubles each time up to mailboxDeadest, since the link may only be slow.
	mailboxLate, mailboxDead, mailboxDeadest time.Duration
	// Strangers wait for the mailboxes until hearFor into a round. That leaves them time to meet, if one never answers.
	hearFor time.Duration
	// A wake writes this device's slot again once it is slotLife old, or longestSlotLife if every peer is here.
	slotLife, longestSlotLife time.Duration
	// An edit that went by a live path shows in one of its author's slots after traceWait.
	traceWait time.Duration
	// A deposit's receipts are passed on after shareWait, and at most every shareEvery.
	shareWait, shareEvery time.Duration
	// A peer's receipt is held against the mailbox after recheckWait. What may be a replay is looked into every recheckEvery.
	recheckWait, recheckEvery time.Duration

	// paceLife is how long a measure holds, and maxStall bounds the wait for the next piece.
	paceLife, maxStall time.Duration
	// Another source is tried after firstTrial, and then ever more rarely up to rarestTrial. A trial lasts trialFor.
	firstTrial, rarestTrial, trialFor time.Duration
	// A source that gives over quickRate keeps the transfer for trialTrips round trips, up to rarestTrial.
	quickRate, trialTrips int
	// An upload under dripRate goes to another mailbox.
	dripRate int
	// briefTransfer is the most bytes of pages that do not hold up chunks for long.
	briefTransfer int
	// Attachments go on to another mailbox soon after a quickUpload, and otherwise rest restFactor times as long.
	quickUpload time.Duration
	restFactor  int
	// What has arrived is written within keepWithin, or once it is keepBytes.
	keepWithin time.Duration
	keepBytes  int
	// maxFails is when a source is given up, until its peer is heard there again.
	maxFails int

	// readTurn is how long a mailbox has a narrow link to itself.
	readTurn time.Duration
	// While a peer that differs has spoken within partnerFor, mailboxes get one part in mailboxShare of a narrow
	// link. They wait for longestRest at most.
	mailboxShare            int
	partnerFor, longestRest time.Duration
	// Urgent acts of more than freeActs bytes, and receipts, go to a peer that is behind again after briefFor.
	freeActs int
	briefFor time.Duration
	// narrowInline bounds what rides in an answer over a jammed link.
	narrowInline int
	// A device closes most of its paths for focusFor, once half of a narrow link needs chatterLimit for their packets.
	chatterLimit, focusFor time.Duration
	// repeatGap is the least between two answers to a peer that has made no progress. It doubles up to maxStall.
	repeatGap time.Duration

	// A vault without relays adds a fourth mailbox after spareWait. Vaults spread their turns over stagger.
	spareWait, stagger time.Duration
	// The usual mailboxes have hedgeAfter, or hedgeTrips round trips, before the further ones are read too.
	hedgeAfter time.Duration
	hedgeTrips int
	// After a muster, word for the peers that have not come waits for up to longestHush.
	longestHush time.Duration
	// sweepFor is how long every rank stays in use.
	sweepFor time.Duration
	// A direct link to a peer is sought once the servers have had seekAfter.
	seekAfter time.Duration
}{
	idleWake: time.Minute, clockJump: time.Minute,
	ackSave: time.Second, lazySave: 5 * time.Minute,
	slotSave:        4 * time.Second,
	checkpointDelay: 20 * time.Millisecond,
	proofWait:       500 * time.Millisecond,
	roomCheck:       10 * time.Second,

	patienceTrips: 3,
	minPatience:   100 * time.Millisecond, maxPatience: 8 * time.Second,
	lateFor:       10 * time.Second,
	calmAfter:     3 * time.Second,
	stragglerWait: 500 * time.Millisecond,
	trailFor:      10 * time.Minute,
	liveFor:       2 * time.Second,
	gather:        250 * time.Millisecond, wordWait: 100 * time.Millisecond,
	headStart:  10 * time.Millisecond,
	holderWait: 10 * time.Second,

	presentGap: 10 * time.Second, awayGap: 26 * time.Second,
	callLagging: 20 * time.Minute, callSilent: 2 * time.Minute,
	dismissalLife: time.Hour,
	callSlack:     2 * time.Second, callStagger: 50 * time.Millisecond,

	beacon: 6 * time.Hour, roundLimit: 10 * time.Second, staleWait: 15 * time.Second,

	mailboxLate: 5 * time.Second, mailboxDead: 10 * time.Second, mailboxDeadest: 80 * time.Second,
	hearFor:         20 * time.Second,
	slotLife:        time.Hour,
	longestSlotLife: 5 * time.Hour,
	traceWait:       2 * time.Second,
	shareWait:       time.Second, shareEvery: 5 * time.Second,
	recheckWait: time.Second, recheckEvery: 10 * time.Minute,

	paceLife: gauge.Life, maxStall: gauge.MaxStall,
	firstTrial: 3 * time.Second, rarestTrial: 12 * time.Second, trialFor: 1500 * time.Millisecond,
	quickRate: 256 << 10, trialTrips: 40,
	dripRate:      4 << 10,
	briefTransfer: 512 << 10,
	quickUpload:   2 * time.Second, restFactor: 9,
	keepWithin: time.Second, keepBytes: 4 << 20,
	maxFails: 4,

	readTurn: 5 * time.Second, repeatGap: time.Second,
	mailboxShare: 5,
	partnerFor:   15 * time.Second, longestRest: 20 * time.Second,
	freeActs: 1 << 10, briefFor: 30 * time.Second,
	narrowInline: 3 << 10,
	chatterLimit: 3 * time.Second, focusFor: 20 * time.Second,

	spareWait: 3 * time.Second, stagger: 8 * time.Second,
	hedgeAfter: time.Second, hedgeTrips: 5,
	longestHush: 20 * time.Second,
	sweepFor:    30 * time.Second,
	seekAfter:   2 * time.Second,
}

// Beacon is how often a device that is always on promises its peers a statement.
func Beacon() time.Duration { return tuning.beacon }
