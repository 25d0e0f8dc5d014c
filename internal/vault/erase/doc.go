// Package erase makes history go: it erases what all have agreed to, makes purges final, and reads back what can still be had.
// Package agreement has the rule for when.
//
// [Horizon] keeps account of purges: who made those that can still be undone, and the line under those that the owner
// has made final. Nothing from under the line may reach the attic, unless it is the last copy of something above it.
//
// The line is the set of the active checkpoint, if that has all the purges. Otherwise it is the whole frontier, and the
// device puts a snapshot of its records in the attic, as a floor. The floor's 30 days begin when the device erases to a
// checkpoint above the line.
//
// The line is in every later backup, and a folder that is paired again keeps it. Either gets a new floor. An earlier
// backup has no line.
//
// [Eraser] moves history to the attic, and empties that in time. Erasing is the one step that a later removal cannot undo,
// so it waits until package agreement allows it, and until nothing would be lost that only this device has.
//
// [Past] reads erased history back from the attic, to find purged records. Anyone can seal a file to the paper key,
// so it takes only what the history names or a member has signed, and nothing that was made final.
package erase
