# The purge of a parted twin takes a synced password out of the history

State: fixed

**Found by** a model tester (the fixes to history and attachments), on the real programs: `purge-of-a-twin-forgets-a-held-value`.

**How it shows.** Two devices each made `bank`, and one moved its own or put it in the trash. A password of the other `bank` is replaced, and is held on some device for a moment.
That device purges the first record just then, as by `trash empty`. The password is in no device's history, although its record was never purged.

**Cause.** [Keeping replaced held values](L6-values-replaced-while-held-leave-the-history.md) stopped at any purge in the record's family, which includes twins that have parted.

**Fix** (`mayBePurged` in `records/snapshot.go`). They are kept if the record is still listed, and no purge has touched it or a twin that is shown with it. A purge names each twin that it means, so this keeps nothing that was purged.
A record that is not listed still loses them to any purge in its family, since they may be the purged record's history.

**Tests.** `TestThePurgeOfAPartedTwinSparesValuesThatWereReplacedWhileHeld` failed without the fix. `TestAPurgeOfTiedTwinsErasesValuesThatWereReplacedWhileHeld` guards it, and passes without it. The tester's script passes.

**Cost.** None in format. Speed was not measured.
