# A storm that ends

**Decision.** Five changes, each with the letter that the tables use.

| Letter | Change |
|---|---|
| `h` | After an outage, check-ins that wake nobody are spread over 100 s: quiet word, receipts, and the renewal of old slots. They had 20 s at most. A `sync`, or closing, ends the wait |
| `v` | That wait begins again when a datagram that brings no edit has been given up |
| `M` | A mailbox that has answered, and is late with such a datagram, gets no stand-in after 5 s. It still gets one when it is given up |
| `fs` | A mailbox's answer to a plain ask has 400 ms more, and the ask is repeated more slowly during a dial |
| `d` | A mailbox puts a bare check-in off for 3 to 4 s, not 1 to 3 |

**In a model they end the overload at load 1.6, and not at 2. On real machines they [gain together](the-last-runs-on-many-machines.md#the-storm-with-real-power-cuts).** The targets for load 4, lost tickets and a slow disk are still missed.

**Problem.** In [the whole storm](where-the-storms-time-goes.md) each return was followed by some 50 datagrams that nobody waits for, and idle devices kept the overload going.

## The cause

One run of [the rig](the-storm-rig.md), at load 2 on an eighth of a core, counted what a return sent the living mailboxes in 60 s. The devices' timers were 1 s late at p99.

| Datagrams of | First tries | Repeats |
|---|--:|--:|
| First reads, which the owner waits for | 5.2 | 10.7 |
| Deposits | 2.7 | 0.2 |
| Bare check-ins | 5.1 | 14.8 |
| Pings | 4.9 | 6.9 |
| Later reads | 3.8 | 6.1 |

The guess was partly right: half of those 42 needless datagrams are bare check-ins, and half the pings and reads that follow a lost path.
But of 6.6 times that a path was reported down, only 1.7 were for a request that was given up. The others followed a dial that failed or was late, and did not get as far as being shed.
A late mailbox also counts as failing. Its stand-in is given the same word, and if all the usual ones fail, every absent peer is told to follow. Those are further check-ins.

## The model

The machine was at load averages of 150 to 670. The rig's timers ran 9 s late in another run of the old code, and 27 s in the only run of the new, so that shows nothing.
[A model](../lab/trials/a-model-of-an-overload.patch) therefore runs the rig on the virtual clock: the real mailbox, and about 600 returning and 3,400 standing light devices.
Its queues, shedding and pace of handshakes imitate the real ones. Its core is charged fixed costs, from [an earlier profile](a-mailbox-in-batches.md) and by guess. It shows the same pattern as the rig, and how the rules feed each other, but not what a core can do.

```sh
X=hvMfsd go test ./lab/light -run Model -load 1.6 -for 130s -v
```

One run each, of 130 s, so all the work that was put off is counted. Counts are for each return. "Ends" is when the core first had a tenth to spare, to the nearest 5 s.

| Load 1.6 | Ends | Returning: datagrams of requests | Dials | Standing: asks | Dials |
|---|--:|--:|--:|--:|--:|
| Before | not in 130 s | 129 | 18.1 | 261 | 11.1 |
| `h` alone | 115 s | 86 | 6.6 | 207 | 6.9 |
| `fs` alone | not | 135 | 15.8 | 142 | 7.0 |
| `M` alone | not | 125 | 16.3 | 254 | 10.3 |
| `d` alone | not | 138 | 18.1 | 242 | 11.3 |
| **All** | **35 s** | **23** | **1.0** | 128 | 3.8 |
| All but `h`, and so without `v` | 110 s | 110 | 10.3 | 130 | 4.6 |
| All but `fs` | 45 s | 34 | 2.3 | 157 | 5.0 |
| All but `d` | 35 s | 26 | 1.2 | 126 | 3.4 |
| All but `M` | 35 s | 22 | 0.9 | 126 | 3.4 |
| All but `v` | 30 s | 22 | 0.9 | 123 | 2.8 |
| Another seed: before | not | 135 | 21.3 | 264 | 14.8 |
| Another seed: all | 80 s | 62 | 5.2 | 135 | 6.2 |
| All, at load 2 | not | 98 | 13.1 | 170 | 17.0 |

The p99 of a return was 0.5 to 0.7 s in every row but the last, which had 1.0. So what is gained is the mailbox's time, and not the owner's.

`M`, `v` and `d` show only nearer the knee. At load 1.7, all but `d` ended after 65 s, and all after 45. Without `d` and `M` it took 100 s, and without `d` and `v` 65.
So **`v` has shown no gain of its own** there. At 1.8, with an earlier form of the others, it ended after 115 s with `v` and not in 130 without.
The slower repeats during a dial gained 4% of the asks with one seed, and nothing with another. They are there because the 400 ms alone moved one more try into the minute that a test of dead mailboxes counts.

## Real devices

In the simulator, three devices return to the edit of a fourth that sleeps, with datagrams and three mailboxes. Ten seeds in all:

| | Check-ins in 30 s | Those with a notice | Later | Reads in 30 s | Later |
|---|--:|--:|--:|--:|--:|
| Before | 90 | 9 | 0 | 189 | 0 |
| After | 42 | 27 | 48 | 156 | 51 |

More carry a notice. By a reading, an early renewal used to confirm a statement that a device otherwise leaves in its mailboxes after 10 s. Light devices do neither, so the model probably overstates the gain.
The survey of [bad days](bad-days.md) ran once on each side. Its medians were within 0.15 s. The p99 was about 1 s later in three cells of 24, and 0.6 to 0.9 s earlier in two.

**The price.** An author that was away can show "local-only" for up to 100 s longer, or until the next contact if all the others lose their network meanwhile. Receipts, which convict a mailbox, can be as late.

## What failed

These ran at load 1.6 or 2, mostly on earlier forms of the model, for 80 to 130 s. The patch has the options that have a letter.

| Option | Result |
|---|---|
| `a`: never put a check-in off | At load 2 the p99 of a return went from 0.7 to 1.8 s, and standing devices dialled more |
| `u`: put them off only while urgent requests come | Asks were starved instead |
| `p`: read asks thirteen to two to one | Standing devices calmed down, and returning ones did not |
| `b`: take `busy` for a shed dial; `o`: reopen without a ping; `e`: a failed dial costs no path | Each ended load 1.8 from 5 to 25 s sooner, of 120. `e` hides a dead mailbox for 90 s |
| `H`: never dial for what can wait | It breaks the promise, and load 2 still did not end in 80 s |
| `D`, `m`, `n` and others: never give a datagram up | Load 1.6 ended after 55 s without `h`. But a device reads no news while its check-in is outstanding, so the promise would rest on the overload's length |
| After giving one up, no bare check-in to that mailbox for 30 to 90 s | 55 to 75 s, with others. It also holds back word that a peer waits for |

**Wrong guess.** That keeping the path would be enough. Alone, none of the rules that keep a path ended the overload. Sending less at once did.
