# Which file a backup or an export may replace

**The problem.** `backup --force` and `export --force` refused only if the device had a doubt. Doubts are local flags, and a restore erases them. Four bugs were filed and mended one by one, each a new way to lose the flag.
Then an earlier study by a model showed the plainest: put back the whole disk, and the timer's next run destroys the only fuller backup, with exit 0. No flag can mend that, since the disk has no sign of it.

**The choice.** Ask the file, not the device. A backup ends with a label of its frontier, sealed to the vault's members, since only the paper key opens the rest.

| The file | What happens |
|---|---|
| is empty, or the device covers its label | it is replaced |
| names revisions that the device lacks | it stays; the new one goes beside it, with exit 7 |
| is anything else | it is kept as `earlier-ID`, with exit 0 |

The last row exits 0 because it is also what an upgrade or a move looks like, and a timer must not fail for ever on those.

A frontier is not all. A device can hold it and lack an attachment that the owner has given up, and a backup can have parked edits outside it. So the label has a digest of each set. Lists would be exact, but can have 100,000 chunks. A digest costs only a kept file when a set changes.

**Exports** have no room for a label: a CSV file is for another program.

| Option | Verdict |
|---|---|
| Keep every earlier export | A timer would pile up files of plain passwords |
| A label in a file beside the export | It is copied or lost apart from the export, and litters the folder |
| A hash of the export in the store | The store is readable while locked, so it would confirm a guess of the passwords |
| **The file's path, size and date in the store, with its label** | Chosen. A store that is put back has forgotten the later note, which is the proof that is wanted |

A program that changes the file's date costs one kept file. The same notes let `purge --now` name the backups and exports that it cannot reach.

**A wrong guess.** The first version took a file that did not begin like a backup for none, and replaced it. One bad sector there would have cost the rest.

**Not covered.** A shell's `>` empties the file before the command starts. An app must call `CompareBackup` itself. The earlier file is renamed just before the new one takes its name, so a crash between the two leaves only the kept one.

**Measured.** The study's script put back the disk, put back the folder and removed the peer, or made a new vault. All three lost the password before, and none with the label. The first was run again here. The bug is [a-restored-disk-replaces-a-fuller-file](bugs/a-restored-disk-replaces-a-fuller-file.md).
