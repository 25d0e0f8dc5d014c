// Package content turns the stored history into the records that the owner sees: with which keys, from which snapshot, and of
// which edits. Package records has the rules of merging.
//
// [Access] says which content keys a device has, and which it can still expect. What is encrypted under a key
// that may yet come is waited for, and never taken for rubbish. The answers come from the grants, so they hold while locked.
//
// [Basis] says which stored checkpoints the records may start from, and whether this device has something that those lack.
// One may be used if it is whole, its keys are here, and every edit that it took as applied still applies.
//
// [Unfinished] follows large edits, which arrive as several revisions. The owner sees all of an edit or none of it.
// Where that cannot be, as when a removal falls between two parts, the part is shown and an alarm is raised.
//
// [Current] holds the merged records while a device is unlocked, and the counts that it shows while locked.
// The records are only a cache: any change that they cannot follow drops them, and the replica merges them anew.
//
// [Replayer] decrypts stored snapshots and edits, and merges them into new records. The result depends only on what it is
// asked to merge, and on which edits are said to apply. It keeps nothing.
//
// [Sealer] turns the pieces of a snapshot into the encrypted chunks that a checkpoint names.
//
// A piece that an earlier snapshot had keeps its chunk, so peers need not fetch it again. It stores and signs nothing.
package content
