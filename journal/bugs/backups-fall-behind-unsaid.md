# The backup folder fell hours behind, or stayed empty, and `status` did not say so

State: fixed

**Found by** two model testers.

**How it showed.** After five changes and a clean stop, the newest backup gave an old password. And once the owner had deleted the files that `purge --now` names, none was written until the next edit, while `status` gave the deleted one as the last.

**Cause.** The pause between backups doubles, and a stop only ended it. `status` repeated the store's notes, and the daemon woke only for a change of the vault.

**Fix.** A stopping daemon makes one more pass. `status` counts the edits that the latest backup lacks, and looks whether the folder and that file are there. The daemon looks each minute, and replaces a latest backup that is gone.

**Not taken.** A shorter pause: a locked device thins nothing, so the doubling is what bounds the files of a day. A power cut can therefore still cost the edits that `status` has counted.

**Cost.** A stop reads the latest file once more, and waits up to a minute for a new one. `status` waits up to 2 s for a folder that hangs. `status --check` now fails as soon as the disk is unplugged, not at the next pass.

**Tests.** The transcript `backup_at_stop`, and the stories "says how many edits" and "notices that the latest has been deleted" of `TestTheBackupFolder`.
