// Package compaction makes checkpoints and checks those of peers. Package checkpoint keeps the stored ones, and package erase
// drops the history behind them.
//
// [Writer] decides when a checkpoint is due, and drafts it. One is never written over an edit that the device
// may yet come to read. It works through the replica, which signs.
//
// Usually only one device writes a checkpoint that is due. Two that are written at once do no harm, since they are
// merged.
//
//   - After a purge, the device that purged writes one at once. Any other unlocked device does if that one lacks an
//     attachment, or is silent and none has come whole for ten minutes.
//   - One is due after 1,000 revisions, or if that is more, as many as the vault has records or a quarter as many as it
//     has changes. The device that wrote last writes it, once it has heard from a peer or a mailbox and lacks nothing.
//     After four times as many, any device that writes does.
//   - Any unlocked device writes one if a checkpoint will never be usable, has left out old values that the device has,
//     or has left out a held attachment that has come to apply or turned up.
//   - The author of a snapshot that has rotted before its set was erased writes another.
//   - If two checkpoints have crossed and one still has a record that the other has purged, the author of the one with
//     the lower hash joins them. After ten minutes any unlocked device does.
//   - The device that wrote last writes one to end the wait for a lost attachment that no present value needs, or to
//     begin it again once one does.
//
// A checkpoint waits for an attachment that is still on its way: for a day from its edit, or ten minutes if a purge is
// to be erased. Then it names the missing chunks, and devices go on asking for them. No value is left out because its
// chunks are missing.
//
// Its author must be able to read every edit that it stands for. If a removed device's edit waits for a key, the
// checkpoint leaves out that and all that the device wrote after it. So it does for any edit whose key has been awaited
// for seven days.
//
// [Checker] checks a peer's checkpoint, by merging again what it stands for. It blames the author only where no honest
// device could have differed.
//
// [Background] runs the work that grows with a vault beside the device's steps, in short turns: merging, checking and writing
// checkpoints, and filling the attic. It decides nothing, and only prepares what the usual code then finds ready.
package compaction
