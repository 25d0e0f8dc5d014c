# C3. The manual contradicts itself

State: fixed

**Found by** a model that listed what the project's goals and the documents promise. It found 16 contradictions at 49c67af, and another reading found fixable faults under "limits that no design removes".

**Cause.** A summary was written once, and the exception that a later fix or failure brought went only to the page of details. Twice the promise itself was reworded to fit a check.

**Fix.** Each was held against today's code. Where the code falls short of the goals, the promise has the goals' words and the gap is a known fault.

| Subject | What is true | What changed |
|---|---|---|
| Slow links | The promise is 30 s. No link carries bytes faster than its rate, and beyond that Keystead is [sometimes late](H5-late-on-slow-paths.md) | The README and `security.md` lose their additions to the promise. The rate is a limit, and the rest a known fault |
| The five promises | There are known faults, of thieves, clocks, crowds and slow paths | `security.md` names the known faults where it states the promises |
| Asking again | `awayGap` is 26 s, [with no end](H5-devices-stop-asking.md). Only calls about attachments alone, and a suspended device's, slow down | `tuning.md` was already right. `protocol.md` has the 26 s and the exceptions |
| History | A checkpoint keeps 10 old values of a field (`HistoryDepth`), within an allowance. The goals promise no history | `history --help`, `Vault.History` and `cli.md` say so. The code is as it was, so the old "every value" is withdrawn, not met |
| Purge | The paper key undoes one for 30 days | `Vault.Purge` no longer says "for good" |
| Kinds of finding | `server-refusal` is a warning | `security.md` had gained it. `cli.md` lists it |
| A removed device's edits | They [no longer apply](S1-removed-device-edits-apply.md) on a device that has erased its history | Both pages were already right. The table of attackers names the known faults that are left, and drops a way in by a wrong clock that is closed |
| A lying mailbox | Two contradicting receipts convict it. Silence and a claim of expiry do not. A convicted one stays in use while a peer may need it | The README and the table of findings say when |
| Proofs | `equivocation` is raised on the author's own statement, and gains its proof when both branches have come | `history.md` and the changelog say so |
| Synced | It is recomputed from paired peers' latest statements, so it can turn false | The guide had already lost "from then on" |
| Upgrades | Folders open whole. Some values of version 1 come up held. The wrong values were [fixed](W6-removal-holds-old-passwords.md), and the changelog has a fourth release | `upgrading.md` points from "it all merges" to the held values, and lists what a device on the fourth release gets wrong |
| Clocks | They also break a tie between concurrent values, and date `log` and `undo --since` | The threat model lists all that they decide |
| Seven days | A mailbox keeps each thing for seven days from its writing. A device may write it again, as it does a dismissal for 30 days | The guide says from when the days count |
| What a device contacts | With `servers-only` it also asks its list's publisher, and any `push-server`. Only `no-servers` stops the first | `--help`, `cli.md` and `networks.md` name both. The fetch stays: without it such a vault would never leave a retired server |
| `mobile` | An app could not see who had signed a backup | `Options.BackupChecker`, `Paths` and the key `may_be_outdated` are new. `apps.md` lists the calls that have other names, and the one that is missing |
| Import warnings | The renamed recycle bin, field types and derived values [now have warnings](W7-import-changes-values.md) | Nothing: the page was already right |

**The limits.** Three rows broke a promise and could be fixed, and a fourth did in part. They are now [known faults](C3-faults-that-were-filed-as-limits.md), with two more from elsewhere.
The two about purged values needed only another design, and are under "What is missing": the paper key could sign a purge that is final everywhere, and erasing keys would end what stays in mailboxes and recorded traffic.

**Tests.** `TestAnAppLearnsWhoSignedABackupAndCanRefuseIt`, `TestARecordSaysThatItMayBeOutdated` and `TestEveryMethodOfTheLibraryIsHere` each failed before. `scripts/mobile-check` calls the checker from Java. No test reads the manual.

**Changed tests.** `TestEveryMethodOfTheLibraryIsHere` no longer lets `List` stand for `Paths`, which is stricter.

**Cost.** None in formats. A `mobile` record that may be outdated has one more key.
