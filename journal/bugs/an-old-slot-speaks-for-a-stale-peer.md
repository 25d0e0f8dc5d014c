# After a week of lies, `sync` gave no warning

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Every server went on showing a laptop the phone's slot from before a change of password. After eight days the laptop had raised `stale`, but `sync` exited 0 with nothing on stderr and nobody unheard. `status --check` exited 0, and the page was green. Honest mailboxes and a phone in a drawer gave the same.

**Cause.** `tally` asked whether the mailboxes spoke for a peer before it asked whether that peer was stale, and a slot of any age spoke for its writer. `status --check` and the page's summary looked only at alarms and doubts.

**Fix.** A slot speaks for a stale peer only if the statement is itself fresh, both by its signed date and by when it first came here (`Contact.HasOnlyOldWord`). Otherwise the peer is excused and named. `status --check` exits 7, and the page shows a warning, until the peer answers or the owner acknowledges the warning.

| Option | Verdict |
|---|---|
| Name every stale peer that has not answered | No. Devices that take turns every four days are always stale, and `sync` would say "no word" of one whose edit it had just fetched |
| Fail the `sync` | No. One phone in a drawer would stop every script |
| A notification on the desktop | No. Those are for alarms, and this is usually a device that is switched off |
| **Judge the statement's age** | Taken |

**Cost.** A script that runs `status --check` beside an unused device fails until someone runs `forks ack`.

**Tests,** each of which failed without the fix: `TestAnOldSlotDoesNotSpeakForAStalePeer`, `TestStatusCheckFailsForASilentDeviceUntilTheOwnerHasAnswered`, and the first step of `TestWhatThePageSaysOfOtherDevices`.
