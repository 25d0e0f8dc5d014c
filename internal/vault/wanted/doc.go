// Package wanted looks after the chunks of attachments and snapshots that a device should hold: which it lacks, and which have rotted.
//
// [Chunks] works out which chunks a device needs, in what order, and which it may drop. Snapshots come first and always
// have room. Attachments take only the room that the disk offers. No chunk is dropped while anything stored may name it.
//
// [Readback] reads stored chunks back, for the owner or a peer. One that has rotted is noted as missing, so that it is
// fetched or made again, and is never passed on.
package wanted
