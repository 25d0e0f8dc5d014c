# Fresh simulator seeds for 0.6.0

Seeds that have been run before prove little, since their failures were fixed. So we ran 21,000 from ranges that the journal had never used, at `4c087ac0`.
**Nine failed. None was a lost edit, a wrong value or a missing alarm.** A model shrank each one, read its trace, and changed the script to test the cause.

Each row is `keystead-lab sim -q MODE --from FIRST --seeds N`. All took 43 minutes on about four cores of a busy machine.

| Mode | First | Seeds | Failed |
|---|---|---|---|
| `--thieves` | 41000000 | 3,000 | 0 |
| `--tangles` | 41010000 | 3,000 | 0 |
| `--upgrades` | 41020000 | 3,000 | 1 |
| `--thieves --midway` | 41030000 | 600 | 0 |
| `--tangles --midway` | 41040000 | 400 | 0 |
| `--thieves --rough` | 41050000 | 400 | 0 |
| `--traitor statements,checkpoints` | 41060000 | 700 | 0 |
| `--copies` | 41070000 | 700 | 0 |
| `--phones` | 41080000 | 1,000 | 0 |
| `--phones --rough` | 41090000 | 500 | 0 |
| default | 41100000 | 3,500 | 3 |
| `--turns` | 41110000 | 1,000 | 3 |
| `--rough` | 41120000 | 1,000 | 2 |
| `--datagrams` | 41130000 | 800 | 0 |
| `--aside` | 41140000 | 500 | 0 |
| `--checkpoint 2` | 41150000 | 500 | 0 |
| `--mailboxes 14` | 41160000 | 400 | 0 |

After the fix for slow links, at `20a73d8d`, a seventh of each row was run from 42000000 on. All 3,000 passed.

## The failures

A run stops at its first failure, so its later checks were not made. The traces are those of the shrunk scripts.

| Seed | How it fails | What the trace shows | It passes | Verdict |
|---|---|---|---|---|
| 41100007, 41102757 | Not silent | A mailbox refuses parts for the quota, and gets them again every 26 s | at a quota of 96 kB | **New:** [a refused deposit](bugs/a-refused-deposit-is-sent-again-for-ever.md) |
| 41110108 | A newcomer stays behind | It fetches the same parts at every turn, and stores nothing | at 96 kB, with a true clock, or with both online | **New:** [a stalled newcomer](bugs/a-newcomer-in-turns-stalls-at-a-small-quota.md) |
| 41110583 | A copy stays behind | Its new keys cross a recovery. The others reject its bundles, and theirs say nothing to it | by mailbox, or online | [No bundle has a dismissal](bugs/H4-no-bundle-tells-a-removed-sponsor.md). It is now a second test of that |
| 41110991 | A device at 64 kbit/s stays behind | At each turn it reads up to eight boxes at once, receives nothing, and drops them | without that link | [Turns on a slow link](bugs/remainders-from-long-sweeps.md). Here the device also lacks revisions |
| 41022606 | Still restored | Its one earlier peer is destroyed, and only a newcomer answers | once that peer is removed | The cost of [waiting for an earlier peer](bugs/W-a-newcomer-from-before-the-alarm-refills.md) |
| 41102832 | Still restored | A folder is paired again twice, and its first keys are never removed | without the first of those pairings | [Keys that are gone](bugs/W-a-restored-device-waits-for-keys-that-are-gone.md) |
| 41120379 | 87 messages in an idle hour, for 60 | Two running copies greet on three paths each, while a peer's old keys are out of reach | without the copy, or the old keys | [Running copies chatter](bugs/H4-running-copies-chatter.md), here with one copy |
| 41120938 | 63 for 60; 1 other seed of 100 | Datagrams are lost while old keys are called. Each gap draws a read, or a greeting and a dial | on a network that loses none | [Chatter on a lossy link](bugs/strangers-chatter-on-a-lossy-link.md), here among peers |

## Scenarios under other seeds

The tests run most scenarios with one seed. To check [a fix for slow links](bugs/recovery-on-a-slow-link-arrives-late.md), we ran 68 that have a link, a lag or a slow processor with 20. These fail with the fix, and in the same seeds without it.

| Scenario | Seeds | Why |
|---|---|---|
| `cut-tip-never-comes` | 11, 12, 13 | **A synced password is held, with a warning, where 0.5.0 showed it.** The remover had had no statement that covered it from any third device, signed a cut over 1,024 edits further on, and was destroyed with the only copy of those. That is the stated limit of [exact cuts](exact-cuts.md). `accept` ends it. With a `sync` before the devices part, all 20 pass |
| `attachment-passes-snapshot` | 10 of 20; all 20 at 0.5.0 | The attachment takes over 10 s. Five take over 15, and none over 30. In the seed that was read, answers with chunks of the snapshot were queued before it, one by two paths. It is now a test of [slow paths](bugs/H5-late-on-slow-paths.md) |
| `chatter-fills-a-slow-link` | 13 | It takes 85 s, for 75. Not traced. Its history is under [slow paths](bugs/H5-late-on-slow-paths.md) |
| `erased-attachment-by-bundle` | 5 | The scenario's fault: the attachment has already arrived when it expects part to be missing |

`silent-relay` fails nearly half of its seeds: [why](bugs/a-crossing-letter-is-taken-for-an-answer.md).
