# Full mailboxes get no stand-in

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** A vault's three usual mailboxes are nearly full, so they take statements and refuse parts. An edit never reaches a device that is away, although three empty mailboxes are open.
Since small deposits go to all six, it was left only for those over 32 KiB, and for six full mailboxes.

**Cause.** A mailbox counted as failing only if it refused a whole check-in.

**Fix.** It does from any answer that names a limit, to a check-in or an upload, until it takes all that it is given. The device's own quota is no such limit.
With fewer than three left, the edit also goes to [the outer mailboxes](../reach.md), and a reader that knows it is behind looks there.

**Test.** `lab/sim/scenarios/full-mailboxes-get-stand-ins.txt`.
