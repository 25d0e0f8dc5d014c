// Package membership decides who is paired and which revisions apply, as a pure
// function of the set of stored acts.
//
// docs/spec/membership.md has the rules. The comment at the top of recovery.go says when a removal reaches a recovery
// that it did not know of.
//
// # Drafting a roll
//
// A roll's cut has what would apply on the signer if nobody had removed the listed folders. It stays within the cuts of
// every listed device's removals, and has what the signer's bases stand for. It leaves out exact keeps, which go on
// counting unless a roll has put their signer out. If the removed device had signed a removal too late by a listed
// device's cut, and its target has another, that one alone counts.
//
// The plain removals that come with a roll are there for earlier releases to read. They have no links, so one bounds no
// edit beside a roll in force that has seen it and cuts the device no later.
//
// A recovery that keeps the other devices also lists its folder's earlier keys. A removal of those from the list's side
// removes the new keys too, unless its cut has their admission.
package membership
