// Package keys keeps a device's secrets: those that open the vault's content, and those that are stored on its disk.
//
// Edits and snapshots are encrypted under content keys. A Keys revision grants such keys, sealed to each member. Each
// removal brings a new key, and every member needs them all. So a new key seals the earlier ones, and a grant of one
// key gives the whole chain.
//
//   - A [Ring] has the content keys that an unlocked device has opened. [Ring.PlanGrants] says which of them other
//     members lack, and under which key to write. The replica signs that plan.
//   - [Grants] says who has been given which key. It needs no secret, so it serves a locked device too.
//   - [Identity] is the device's own keys, as stored. A [LinkGuard] has a platform's keystore wrap the link key in it,
//     and [SetUnlockKey] stores the author keys under a second secret.
//
// The primitives are in package crypt. Who is a member is decided in package membership, and given here as a roster.
package keys
