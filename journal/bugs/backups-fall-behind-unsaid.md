# The backup folder fell hours behind, or stayed empty, and `status` did not say so

State: fixed

**Found by** two model testers.

**How it showed.** After five changes and a clean stop, the newest backup gave an old password. And once the owner had deleted the files that `purge --now` names, none was written until the next edit, while `status` gave the deleted one as the last.

**Cause.** The pause between backups doubles, and a stop only ended it. `status` repeated the store's notes, and the daemon woke only for a change of the vault.

**Fix.** A stopping daemon makes one more pass. `status` counts the edits that the latest backup lacks, and looks whether the folder and that file are there. The daemon looks each minute, and replaces a latest backup that is gone.

**Not taken.** A shorter pause: a locked device thins nothing, so the doubling is what bounds the files of a day. A power cut can therefore still cost the edits that `status` has counted.

**A fault of the first version.** It always made that pass, and allowed it a minute. But a restart waits 30 s for the old daemon, so beside a slow disk it left none. A model tester found that, and that a file which was cut short passed for the latest.

**What is left.** A backup that takes over 15 s is not written at a stop. Notes of 0.8.0 do not name their latest file, so `status` counts and checks nothing until the first pass.

**Cost.** A stop with a backup due takes up to 15 s more. `status` waits up to 2 s for a folder that hangs. `status --check` now fails as soon as the disk is unplugged, not at the next pass.

**Tests.** The transcript `backup_at_stop`, and the stories "says how many edits" and "notices that the latest has been deleted" of `TestTheBackupFolder`.
