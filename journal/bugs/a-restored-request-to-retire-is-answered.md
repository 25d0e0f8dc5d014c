# A request to retire that a restore brings back is answered

State: fixed

**Found by** a model tester, on the real programs, twice in two runs. With the mailbox up, the edit came.

**How it showed.** A laptop asks to retire, and its disk is imaged while nobody has answered. The owner cancels, and leaves an edit in the mailboxes. The image is put back whole.
While the mailboxes are out of reach, it meets the NAS, which signs the removal, and `retire` erases it. The NAS shows the old password with exit 0, and the edit is never read.

**Cause.** A leaver [reads its mailboxes before it asks](a-restored-leaver-abandons-its-slot.md), but this request is older than the edit. The heir signs without having read them, and then [nobody reads that slot](a-lost-devices-left-edit-is-never-read.md).

**Fix** (`sync/schedule/retire.go`). An heir that could sign first starts a round. It signs once that has read enough of the leaver's mailboxes, within 30 seconds, and no head of the leaver's there names anything that it lacks.
The wait is in memory, so a restart, a lock or a doubt begins it again. The 30 seconds only ever put a signature off.
At first it started only one round. With datagrams, and the leaver online, it then found a mailbox's return at the hourly beacon. It now starts further ones, at gaps that double from 30 seconds.

| Option | Verdict |
|---|---|
| The leaver reads again before it erases | Not built. It is removed by then, and a removed device takes nothing from its slot |
| A request counts only while a live `retire` repeats it | Not built. Two devices that are never online together could not retire |
| **The heir reads** | Taken. It is the one who ends the reading of that slot, and the rule needs no knowledge of what happened to the leaver's disk |

**The price.** An heir that cannot reach the mailboxes, or is set to use no servers in a vault that has some, does not sign. Each answer costs a round.

**What stays,** by reasoning. A cancelling and an edit can still cross the signature. The leaver then keeps its folder, unless its disk is also put back before it hears. That is [a removed device's unread slot](a-lost-devices-left-edit-is-never-read.md), which the heir's sweep now reads. `a-cancelled-retirement-crosses-its-answer` has that crossing in 7 of 10 seeds, and in the others the edit is not called left. No run of some 400 around that moment lost it.

**Tests.** `lab/sim/scenarios/retire-by-a-restored-request.txt` was the open bug's script. It and `TestAnHeirFirstReadsTheMailboxes` fail without the fix.
