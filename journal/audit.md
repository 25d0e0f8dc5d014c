# Which passwords to change

**Decision.** `audit` works offline and in the process that has the vault open, so the command gets paths and no password. It judges strength with a small estimator of our own
on zxcvbn's word lists, and tells from the history, not from clocks, what a removed device could read.

**Problem.** In an earlier trial by a model, KeePassXC found 634 weak and 611 reused passwords in an export of 3,000 logins, and Keystead had no way to list them.
After a theft we said "change the passwords that matter", and nothing kept track of which were done.

## Strength

Measured once each, with `GODEBUG=inittrace=1`. A whole command takes about 16 ms.

| Option | Added to every command's start | One random password of 24 characters |
|---|---|---|
| `ccojocar/zxcvbn-go` | 56 ms, 19 MB | 1.5 ms |
| `trustelem/zxcvbn` | 26 ms, 12 MB | 2.2 ms |
| **The first one's lists, read at first use, and the cheapest split into patterns** | 0.02 ms | about 0.1 ms |

Either library would also take about a minute for 30,000 records; `audit` took 4.8 s in one run on a busy machine. Counting classes of characters alone was not tried: it gives `Summer2024!` 72 bits.
The line is 45 bits, for passwords and passphrases alike. Eight random letters and digits can just pass it. We did not compare our verdicts with zxcvbn's on real passwords.

## What a removed device could read

| Option | Verdict |
|---|---|
| The value is dated before the removal | misses a password that another device saved later, under the old key, before it had heard. A thief can also date his own edits |
| The edit does not come after the removal in the history | taken, for every edit that wrote that text to any record. Alone it [forgot](bugs/audit-forgets-what-a-removed-device-knew.md) whatever is written again or erased |
| Also the value's own date, where that is older than its edit | taken. Every rewrite keeps dates. The price: a password imported after a removal, with a date before it, is listed |
| A note of who had not heard, made as history is erased | taken. At first it had only edits with later dates, and so [trusted a clock](bugs/audit-trusts-the-removers-clock.md). It is each device's own, so a newcomer lacks it |
| Dates alone, on a device that lacks the note | [missed passwords](bugs/audit-on-a-newcomer-goes-by-dates.md) |
| Such a device lists what it cannot rule out, as "may be known" | taken. The price: it also lists a password that was changed in time, unless the remover changed it |
| Such a note as an edit | not built: a restored disk would fork itself by writing it |
| A hash of each exposed password | not built. It alone would know a copy of a purged password, and for that reason would let one be guessed |

A move carries each removed device's name and date, and the dates of the later values that it could read.

## CSV

A spreadsheet runs a cell that begins with `=`, `+`, `-` or `@`, and some generated passwords do. The usual guard, an apostrophe, gives another password manager a wrong password.
No one file suits both, so there are two formats. The default is guarded, names the guarded cells in a column so that our import is exact, and says when the other format is needed.
Apple's own import has not been tried.
