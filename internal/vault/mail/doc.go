// Package mail parses opened letters, and checks the revisions in them. Nothing from the network or a backup is stored
// unless it has passed the Gate. The package stores nothing: it tries a stranger's acts on a copy of the roster.
//
// [Branches] helps a sender when a chain has branched, so that this device's tips mislead it about what is held here.
// Requests then carry hints. Nothing here is stored.
package mail
