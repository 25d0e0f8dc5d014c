package replica

import "time"

// currentFor is how long an echo shows that this device is up to date with a peer.
const currentFor = 5 * time.Minute

// Sizes of what rides along in a letter.
const (
	// InlineLimit bounds revisions that ride along unasked in a greeting or a deposit.
	InlineLimit = 16 << 10
	// UrgentLimit bounds the removals that do.
	UrgentLimit = 32 << 10
	// welcomeLimit bounds the changes of membership that a welcome gives in full.
	welcomeLimit = 32 << 10
	// chainLimit bounds the admissions by which a letter introduces its sender. A mailbox slot must hold them.
	chainLimit = 48 << 10
	// fewActs takes the place of that and of UrgentLimit in a head that must leave room for many others.
	fewActs = 8 << 10
	// PartOverhead covers an envelope, at the most readers.
	PartOverhead = 4 << 10
)

const (
	// issuedKept is how many of its own statements a device can recognise in an echo.
	issuedKept = 16
	// maxJump bounds how far a number that a thief has signed can move one of this device's.
	maxJump = 1 << 32
	// counterLease is how many statements one write to the disk allows.
	counterLease = 256
)

// checkpointEvery is the least number of edits between checkpoints. A vault with
// more records than this waits for as many edits as it has records.
const checkpointEvery = 1000
