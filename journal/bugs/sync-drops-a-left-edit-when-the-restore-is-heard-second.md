# `sync` dropped a left edit when it heard of its author's restore during the fetch

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A device left an import and an edit in two mailboxes, was put back, and wrote to a third. Its peer read the old head first and the new one second, and exited 0 with the old password.

**Cause.** The [earlier fix](sync-passes-over-a-left-edit-of-a-restored-peer.md) asked whether a deposit was forgotten only when its head came. Later word of the restore ended the fetch, and the slot counted as read.

**Fix.** A device asks that of every offer in a mailbox, whenever it looks for something left to read there.

**Test.** The scenario `peer-hears-of-a-restore-while-it-fetches` failed 10 seeds of 10.

**Cost.** A pass over the peers at each such look, which was not timed. A page that was on its way may be fetched twice.
