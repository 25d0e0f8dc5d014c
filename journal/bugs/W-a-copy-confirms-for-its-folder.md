# A folder lacked its running copy's edit, with no alarm

State: fixed

**Found by** the simulator, in `--copies` 11001125 and 11000589. The real programs were not tried.

**How it showed.** A folder and its copy both run. One lacks an edit, and has no alarm, until a `sync`, the peer's next edit or the beacon.

**Cause.** The two are one peer, so the word of either ended all retries. They noticed each other only if one spoke on a path while the other was there.
The shrunk script needed a race, and failed 17 seeds of 200. But any difference in paths did the same: on different relays 40 seeds of 40 failed, and 37 with one on the local network alone.

**Fix** (`schedule/elsewhere.go`). A device speaks once on each relay that it opens, and sends its first mailbox a call that names nobody.
Two seconds after a peer's news, it sends its statement by the paths that did not carry that news. None of these asks for an answer.

**Tried, and not kept.**

| Rule | Result |
|---|---|
| Speak only when the peer comes by a new connection | A copy that connects with the folder's very statement, and saves an hour later, failed 100 seeds of 100 |
| Speak on every path where the peer was ever heard, mailboxes too | One edit among 32 devices took 3,010 kB, against 290 |
| Ask the peers at once after a copy's call | The question overtook the copy's greeting in 7 seeds of 300. It now waits two seconds |
| Count any letter as having carried the news | A folder's empty answer to a pull hid it in 2 seeds of 200 |

**Tests.** The scenarios `copies-confirm-for-each-other`, `copies-reach-a-relay-in-turn`, `copies-on-different-relays`, `copies-by-relay-and-by-lan`, `copies-by-relay-and-by-mailbox`
and `copies-acknowledge-for-one-without-relays`. The last five failed 12 to 20 seeds of 20 before. Each passes 200.

**Cost,** as means of 40 seeds.

| | Messages before | After | kB before | After |
|---|---|---|---|---|
| One edit among five devices | 8 | 8 | 19.9 | 19.9 |
| An empty wake | 9.0 | 10.3 | 16.1 | 17.0 |
| Six devices return together | 66 | 76 | 268 | 279 |

**What is left,** by a reading. These messages are sent once. If a lying server drops them, or the folder reaches neither a relay nor its copy's first mailbox, it still waits for the beacon.
