package core

import "time"

const day = 24 * time.Hour

// How many servers a vault uses, and how far down its ranking it goes to find them.
const (
	relayCount, relayDepth     = 2, 5
	mailboxCount, mailboxDepth = 3, 6
	// oldLists bounds the earlier server lists kept in use for unconfirmed peers.
	oldLists = 3
)

// Pacing.
const (
	epoch     = time.Hour // keeps the monotonic clock above zero
	idleWake  = time.Minute
	clockJump = time.Minute
	// An acknowledgement or a peer's receipt is written within ackSave, and other things heard within lazySave.
	ackSave  = time.Second
	lazySave = 5 * time.Minute

	// minPatience is the least wait for an answer before asking elsewhere.
	minPatience = 100 * time.Millisecond
	maxPatience = 8 * time.Second
	// lagFor is how long a late timer is remembered.
	lagFor = 4 * time.Second
	// debounce gathers check-ins that no peer is waiting for.
	debounce = 250 * time.Millisecond
	// proofWait is how long an alarm waits for the revisions that prove it.
	proofWait = 500 * time.Millisecond
	// headStart is how long an edit travels by relay alone, before mailboxes get it too.
	headStart = 10 * time.Millisecond
	// reportWithin is the longest that news which every peer has is kept from the mailboxes.
	reportWithin = 20 * time.Second
	// liveFor is how long a peer that spoke is expected to fetch for itself.
	liveFor = 2 * time.Second
	// checkInTimeout is extended by a second for each checkInRate bytes uploaded.
	checkInTimeout = 5 * time.Second
	checkInRate    = 32 << 10
	// spareWait is how long the usual servers have after an outage, before others are asked.
	spareWait = 3 * time.Second
	// rampStep is the longest that one of them may then hold up the dialling of the next.
	rampStep = 3 * time.Second
	// A device in a crowd waits up to turns to begin. It opens its paths within rampWithin of its
	// return, or idleGap apart while its vault agrees.
	turns      = 8 * time.Second
	rampWithin = 22 * time.Second
	idleGap    = 6 * time.Second
	// retryCap keeps every retry inside the promised 30 seconds.
	retryCap = 10 * time.Second
	// A lagging peer is poked every retryCap for pokeLagging after the last change, and
	// a silent one for pokeSilent after waking. Then the gaps double, up to the beacon.
	pokeLagging = 20 * time.Minute
	pokeSilent  = 2 * time.Minute

	beacon       = 6 * time.Hour
	shareEvery   = 5 * time.Second
	recheckAfter = 5 * time.Second // so that several peers' receipts share one check-in
	recheckEvery = 10 * time.Minute
	followFor    = 10 * time.Minute
	sweepFor     = 30 * time.Second
	// roundLimit is when a round counts as over even if a path has not answered.
	roundLimit = 10 * time.Second

	// staleWait is the longest that peers then have to answer, before an overdue one is reported.
	staleWait = 15 * time.Second

	// boxMemory is how long a mailbox is held to its last receipt. It may forget an
	// unused box after 400 days.
	boxMemory = 300 * day
)

// Sizes.
const (
	// pushedChunks bounds the attachments that ride along with their edit.
	pushedChunks = 32 << 10
	// pagesPerPull is how many pages one request is answered with.
	pagesPerPull = 3
	uploadLimit  = 768 << 10
)

// Checkpoints.
const (
	// checkpointDelay keeps the making of a checkpoint out of the way of the edit that calls for it.
	checkpointDelay = 20 * time.Millisecond
)
