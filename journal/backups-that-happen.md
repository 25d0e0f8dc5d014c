# Backups that happen

**Decision.** The daemon writes a new file in the owner's folder after each change, and never over an old one. It deletes one only after reading its label and the latest file's, and only 30 days after the next,
unless it can see that no purge or removal came between.

**Problem.** In a trial by a model of 0.7.0, an owner who lost his only device lost everything unless he had made a file by hand. The paper key holds no data.

## Which files go

A restore erases every local flag, so "I have no doubt" cannot guard a file. The labels that `backup --force` already reads can: a file goes only if this device and the latest whole backup both have all that it names.
A test puts back a disk with no sign of the restore, and runs it for 80 days. The fuller file stays, and `status` names it.

The last backup before a purge must stay for 30 days, but a locked daemon cannot tell a purge from another edit.

| Option | Verdict |
|---|---|
| Keep the latest N | Not built. A thief's purge and N more edits would flush them |
| Mark a purge in the edit's header | Not built. A thief leaves the mark out |
| Take each checkpoint for a purge | Too late by itself: a backup can fall between the purge and its checkpoint |
| Keep every file until the next is 30 days old | Taken. It needs no knowledge, but keeps every save of a busy day |
| **And thin a day's files when unlocked, if only plain edits have followed** | Taken |

The days are the store's age, to which a step of the clock adds at most one, so the wait is 31. A store that is put back starts it again. Files of earlier keys rotate too, and those of another device or vault never.

## When

A daily backup would leave a new owner's import of 900 records unprotected for a day. One after each edit would fill a locked NAS's folder. So the pause starts at 5 s and doubles with each backup of the last day,
which allows about 14, and is at least a minute for each MiB. These are choices, and were not tuned. Each file is the whole vault, so one with 1 GiB of attachments can take up to about 45 GiB if it changes all the time.

## A folder that is not mounted

An empty mount point takes files without complaint, on the very disk that they are meant to outlast. Device numbers change between mounts, so a marker file tells instead.
It cannot tell if the disk was already missing when the folder was set.

## Verified

Only the paper key opens a backup, so the device puts the frozen store through a recovery's checks before writing, and reads the file back after closing it. That read may come from the system's cache.
The latest file is read again at each pass, at least daily, and replaced if it is damaged. We first took a sound label for a sound file, and a test with one wrong bit showed that it is not.
So the device notes each file's hash, and only a file that still has it can supersede another.

## The signer

A file's name has only 8 digits of the signer's ID. With all 24, the owner would copy the ID from a folder that a thief can write to.

# Restarting the daemon

After an upgrade, commands said "restart the daemon", and no command did. An earlier daemon takes no call from a later program, but the kernel names the process behind its socket, and every release tells its role.
So `daemon restart` signals that process. It keeps the old command line's flags, since `--no-servers` may be among them. The old environment cannot be read, because a daemon hides its memory.
