// Package unpurge finds purged records in the history that a device still has, and drafts bringing them back as new ones.
// A record comes back once, however many devices do so, and never under its own path if it may be out of date.
//
// A record comes back with its values, old values and conflicts, and held values as old ones. A device may lack its last edits:
// it has not read some edits between its last sight of the record and the snapshot that lacks it, or a change that the
// purge names is lost. The record then comes back as `PATH (last seen)`, with a warning, so that `PATH` stays free. The
// undo on a device that is sure brings the right record there, or moves this one if it is the same.
//
// The new record has a mark in its `i` key, beside any fingerprint of an import, so that it does not come back twice.
// The mark is an HMAC of the purged values' change IDs, under a key derived from the paper key, so a thief cannot write
// one in advance. A device that is sure also marks the change that created the record, so that others no longer offer
// their guesses. After a record has come back, `--since` can still bring back an earlier state of it.
package unpurge
