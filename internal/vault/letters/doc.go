// Package letters is what one device writes to another: what goes in, for a peer or for a stranger, and how it is sealed.
// Package mail reads a letter once it is open.
//
// [Envelopes] seals letters to their readers, and opens those for this device. It says who sent a letter, but not
// whether to listen to that sender. It signs nothing.
//
// [Offers] works out what a peer lacks, what it must learn first, and what this device asks for in return.
// It says nothing of when or by which path that is sent.
//
// [Writer] composes what a device hands to a peer whole: its welcome, pages of history, and pushes.
//
// [Strangers] keeps track of devices that have written to this one and are not paired: those that wait for the owner's
// approval, and those that have shown that they are out. Their acts stay out of the roster until the owner decides.
//
// [Meeting] composes the letters between devices of which one does not take the other to be paired: dismissals,
// credentials, and pages of a chain of admissions. A reader that is not paired is never given an address.
package letters
