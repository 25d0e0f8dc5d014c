// Package recovery brings data back from outside the running store: from a backup, from a damaged store, and from what a
// folder held before it was paired again.
//
// [Auditor] says what a backup holds, and checks one that is read back. Any past member could have made the file,
// so every signature in it is checked anew.
//
// Salvaging makes a store that can be loaded from what is left of a damaged one. It keeps each revision that
// verifies. Those whose parents are lost cannot be in the history, and are carried until a peer has filled the gap.
//
// [Rejoiner] hands over what a folder held before it was paired again. No value is lost: a copy applies if the vault
// trusts its author and the earlier store, and is held otherwise. It works through the replica, which signs.
package recovery
