// Package trust keeps the acts that a device stores, and the roster that they make. Package membership says what any
// set of acts means. This one adds what depends on the device: when each act came, what its own history has of each
// cut, and how many more acts a key may sign. It signs nothing, and knows of no checkpoint and no peer.
//
// # What a cut lists
//
// A cut lists the recoveries of the device's folder, its latest 16 server lists, each of its admissions or approvals of
// a device that is paired or has written, and its first removal of each device: up to 3,948 acts in all. The latest of
// its other acts on members and servers fill that up to 448. It also lists 64 keeps.
//
// # Rows that a statement leaves out
//
// So that statements do not grow with every device that a vault has ever had, they leave out long-removed ones. A
// removed author is retired if its tips are those in its removal's cut (of several, that with the lowest hash), and the
// history holds both that removal and a later one that supersedes it. Its row is left out. A reader fills in a missing
// row from the first removal whose `seq` its remover's row, given or filled in, reaches, and checks the result against
// `retired`. Failing that, it tries without each removal that shares its author and `seq` with another. Until that
// matches, the rows of the device's previous statement stand. A divergence that only a missing row shows is flagged as
// soon as the reader has the removals.
//
// # Seals
//
// [Seals] reads the stored seals, in which devices have packed their history of format version 1. It says which
// chunks each needs, and unpacks it for package legacy to merge. In a vault that a later version made, it has nothing to do.
package trust
