# A recovery in place ends the doubt of a folder that is behind

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A device knows that it lacks another's edits, and `recover` there removes that one. Reads then give no warning, and `backup --force` replaces a fuller file. A device that is paired after a [short move](a-move-ends-a-devices-doubts.md) has no doubt either.

**Cause,** by a reading. Without a backup, a recovery asks only whether the folder was restored. A move's doubt is a finding of the mover's alone.

**Fix.** None was tried. One idea: give `reportLacksForGood` the folder's own lacks.

**Test.** `TestARecoveryInPlaceKeepsTheDoubtOfAFolderThatIsBehind`, expected to fail. The move has none.
