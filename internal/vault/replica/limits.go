package replica

import "keystead.example/keystead/internal/vault/findings"

// InlineLimit bounds revisions that ride along unasked in a greeting or a deposit.
const InlineLimit = 16 << 10

// UrgentLimit bounds the removals that do.
const UrgentLimit = 32 << 10

// welcomeLimit bounds the changes of membership that a welcome gives in full.
const welcomeLimit = 32 << 10

// chainLimit bounds the admissions by which a letter introduces its sender. A mailbox slot must hold them.
const chainLimit = 48 << 10

// fewActs takes the place of that and of UrgentLimit in a head that must leave room for many others.
const fewActs = 8 << 10

// PartOverhead covers an envelope, at the most readers.
const PartOverhead = 4 << 10

// issuedKept is how many of its own statements a device can recognise in an echo.
const issuedKept = 16

// maxJump bounds how far a number that a thief has signed can move one of this device's.
const maxJump = 1 << 32

// counterLease is how many statements one write to the disk allows.
const counterLease = 256

// dismissFor is how long word of its removal waits for a device in the mailboxes.
const dismissFor = 30 * findings.Day

// checkpointEvery is the least number of edits between checkpoints. A vault with
// more records than this waits for as many edits as it has records.
const checkpointEvery = 1000

// checkpointGrace is how long a new checkpoint waits for what an absent peer has said that it holds.
const checkpointGrace = 7 * findings.Day
