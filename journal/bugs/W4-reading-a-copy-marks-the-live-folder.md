# Reading an old copy of a folder made the live one raise `restored`, and then hid a rollback

State: fixed

**Found by** two model testers (the operator's tools; the store): `reading-an-old-copy-marks-live-folder-restored`, `reading-a-copy-hides-a-rollback`.

**How it showed.** After `keystead get bank --dir COPY`, the live folder raised `restored`, and `sync` exited 7 until a peer answered.

**Cause.** The second copy of the head was kept by device. The copy found itself behind it, raised its counter by 1,000 leases and wrote that there. The live folder was then behind.

**A first fix was worse than the bug.** A folder took the mark over, and set the last one aside for its owner. It did so once in a process, so a running daemon went on writing under the copy's name, and the copy's next read
overwrote the only true mark. The live folder could then be put back with no alarm, and gave an old password. A stale copy's own set-aside mark also silenced its alarm once an older copy had lowered the shared one.

**Fix** (`marks.go`). No mark changes hands. Each folder has its own, by path, which no other writes. The device's mark only rises: by successor, then position, then counter.
A folder with no mark of its own is compared with the device's. One that has its own is compared with the device's only if that shows more history, and only once for each rise, or a true restore would raise its alarm at every start.

**That fix had a regression too**, which a model tester (the fixes to marks) showed in `kept-folder-gives-old-password-with-no-alarm`. After a restore that lost edits, the device's mark stayed on the abandoned branch, which was longer.
The kept folder then gave an old password with no alarm, and the live one raised a false alarm if it was moved. Now a folder with a higher counter also takes the device's mark when it stores more history, which a copy that is only read does not.
`TestAFolderThatWasKeptAtARestoreIsAlarmedOnceTheDeviceGoesOn` failed before.

**It was incomplete**, as a model tester (the later fixes to marks) showed in `kept-folder-in-its-own-place-has-no-alarm`. The mark moved to the shorter branch, but a folder with a mark of its own heeded it only if it showed more history.
So a folder that stayed in its place, while an older copy went on elsewhere, gave an old password with no alarm. It now also heeds a mark with another head, no more history and a higher counter (`wentAside`).
`TestAFolderThatStaysInItsPlaceIsAlarmedOnceAnOlderCopyGoesOn` failed before. By a reading, a copy that 49c67af opens now gives the live folder a false alarm, as it did in that release.

**Not taken.** Only a mark for each folder: a backup that is put back under another path would raise no alarm. A copy that is behind never writing: it may be the owner's only vault, and would then have no guard.

**Tests.** In `oldcopy_test.go`. `TestReadingACopyOfTheFolderLeavesTheLiveOneAsItWas` was seen to fail before the first fix, and `TestReadingACopyBesideARunningDeviceHidesNoRollback` and `TestACopyThatWasCurrentOnceIsAlarmedAfterAnOlderOneIsRead` with it.

**Cost.** One more small file for each folder. Each commit that moves the head reads one small file and writes one more, without fsync; not measured.
A copy that 49c67af opens still lowers the device's mark, but not the folder's.

**Two false alarms were left.** Which mark had been heeded was kept in a file named by the folder's path, and only if the device's mark had raised the alarm. So a store that was put back in its place
raised it at two starts, and again when it was moved. The store now remembers the head by which it was last alarmed (`CompareOnce`), and that file is gone.
The folder's own mark is still compared every time, or a copy that has had its alarm could replace the live store in silence. The tests are in `oldcopy_once_test.go`; the first two were expected to fail.
A folder that 22f47cc found restored, and that has stored nothing since, raises the alarm once more after the upgrade. That is from a reading.

**The false alarm after 49c67af has opened a copy is gone too.** That release writes the copy's head as the device's mark, with a higher counter, which looked like a copy that had gone on.
A folder now works out the head that it had at the mark's position. If they are equal, the copy has nothing that the folder lacks. If it has erased past that position, it cannot tell, and the alarm stays.
`TestACopyThatAnEarlierReleaseOpensAlarmsTheLiveFolderOnlyIfItWrites` failed before. With the real 49c67af, one run raised the alarm before the fix, and one after it did not.

**A folder at a new path** raised a false alarm if a copy with the same history and a lower counter was read first, since the copy's leap went into the device's mark.
With no new history, only the folder that wrote that mark now raises it. `TestAFolderThatIsMovedAfterALevelCopyWasReadIsNotAlarmed` failed before.
