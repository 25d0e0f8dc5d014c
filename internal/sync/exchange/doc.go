// Package exchange decides what a device sends to its peers and mailboxes, and how it reads what they
// send. It has no clock and opens no path: package schedule decides when, and package routes where.
// What is accepted is the replica's decision alone, so no promise of safety rests on this package.
//
// # What goes into a deposit
//
// Each peer's needs are queued in the order in which it can use them: acts, snapshot, revisions from the oldest,
// attachments, and last what a copy of it may lack. Unasked, the attachments are those of edits that this device wrote
// or whose author is no longer paired. If not all fit, each peer first gets its acts and one more part, the most
// recently heard first. The peers share the rest evenly. After a deposit's first 128 chunks, small ones go in packs, up
// to 4,096 of them. The key of new parts changes with each removal.
//
// The heads of a box share 2 MiB. A head's share falls from 128 KiB with four devices to 32 KiB with 16 devices or 64
// slots. Past that it keeps only the latest 8 KiB each of admissions and removals, and then leaves out others'
// statements.
//
// A dismissal waits for 30 days in the mailboxes at home. The remover leaves it, or every device does if the paper key
// signed, two removals crossed, or the remover's folder is no longer paired. Beside those, a slot keeps up to eight
// replies to devices that are no peers. If the quota is short, the latest dismissals come first, and replies last.
package exchange
