// Package reach decides when a device visits the outer mailboxes: those that its vault ranks after the first six.
//
// Mailboxes that withhold in silence look just like a peer that is switched off, so no device can tell that it needs the
// outer ones. It goes there on suspicion, and seldom enough that a peer in a drawer costs little. See journal/reach.md.
//
// The package has no clock and does no I/O. A Visitor is given Facts, and says what the outer mailboxes are needed for.
//
// A device that stays online reads one of them every nine minutes while a peer is silent. It reads all when an hour has passed without that,
// when a peer that is away has something that the first
// six do not give, or when a peer does not answer a sync and either has spoken within a week or fewer than three of the
// six work.
//
// It writes there too when a peer has lacked one of its revisions for five minutes, or at once if fewer than three work. It
// also does when a peer has been silent for a day, when a sync finds no slot of a peer's, or when none of the six
// works. Deposits of any size go to all twelve ranks once a peer has lacked a revision for an hour, and has spoken
// since.
package reach
