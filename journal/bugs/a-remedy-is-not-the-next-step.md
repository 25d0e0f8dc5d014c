# A finding's `remedy` is not the step that its `next` names

State: fixed

**Found by** a model tester, in the page.

**How it showed.** The folder of an only device is put back. The page offers new keys, and then the same alarm and button, for ever. The alarm's text said `forks ack`.

**Cause.** `remedy` followed from the finding's kind, and `next` from its detail and the device's state too.

**Fix.** Both go by the same facts, and [no remedy for a restore is `renew`](../a-restore-needs-no-new-keys.md). Findings about server lists, an undone recovery, a suspension and early erasing had the same fault.

**Test.** The transcript `restored_needs_no_keys.txt`, which failed before.
