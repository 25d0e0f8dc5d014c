// Package moving drafts the edits by which records go from one vault to a new one. The first device's values apply.
// Whatever another device brings later is held, and nothing is brought twice.
//
// A move writes each current and old value again, with its record ID and time, in one edit for each device that wrote
// some. Held values, and all that a later device brings, are held copies with one write to a change.
//
// The new vault keeps a ticket for each write that it has taken: the first 8 bytes of its change's old ID, plus its number
// from 1, or plus nothing if that change was taken whole. A later device brings all that has none. So it drops no value
// that the new vault never had, and undoes no purge that was made there. Its own purges are held.
//
// A moved or brought acceptance also has a ticket of its date plus bytes 8 to 15 of its original's ID, and a dropped reserve its own plus 128.
//
// The notes of a move have these keys. All but the last are in the record 6d6f76696e670000.
//
//	m                                the ID of the vault to which the owner has moved
//	t + vault:32 [+ first ticket:8]  tickets from that old vault; see also leftbehind.go
//	e + device:16 + unique:8 + name  when an old vault removed that device, and the later
//	                                 dates of values that it could read, each in 8 bytes;
//	                                 then "?" if the old vault was unsure of those
//	n + vault:32                     each author:16 there, with its last erased number:8
//	w                                in the record whose ID is an edit's: the ID:16 and name
//	                                 of the device that wrote its values in the old vault
package moving
