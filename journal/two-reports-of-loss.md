# Two reports that might have been losses

Both were left untraced, and their records are gone. So each was made to happen again on `a275872a`. That shows what gives such a report, and cannot prove that the first ones had the same cause.

## 310 of `no_loss` on a starved host

[That run](full-size-runs.md) was `offline-week`, and only three of its reports had been read. We ran it on 32 cores beside busy loops, with the checker's limit of 50 explanations raised, and sorted the reports by their words. One run each:

| Commit | Busy loops | Back to current, p99 | `converged` | `fork_flagged` | `authentic` | `no_loss` |
|---|--:|--:|--:|--:|--:|--:|
| `a275872a` | 64 | 52 s | 5,020 | 39 | 9 | 0 |
| `bb34b120` | 64 | 27 s | 402 | 9 | 0 | 0 |
| `a275872a` | 200 | 70 s | 164,141 | 228 | 1,054 | 69 |

All 69 were edits that were refused, so never confirmed: 67 with "the device was not running", which the lab says after waiting 5 s for it to start, and 2 with "the vault is closed".
None of that run's 43,669 judged edits was lost, and no run had a false "synced". The checker files a refusal under `no_loss`, and we left that as it is.

The collapse itself is real, and is not mended. The nine of `authentic` were forgeries with no logged rejection. The 1,054 were not sorted.

## Pieces of attachments that no device had

[That run](promises.md#many-disks-put-back) ended with one head, one edit local-only, and pieces missing everywhere. The question was whether the edit had been synced.

Three real devices took 45 random steps for each of 14 seeds: attach 2.5 MB, copy a disk, put one back, or swap bundles that were often cut short. That made 89 files and 85 restores.
When an author first showed a file as synced (64 did), another device had to give its bytes, or to have given them before it was put back. At the end, any file that one device still had was required of all. Both always held.

Four seeds ended just as reported. In three, no file that was gone had been seen as synced: the edit had reached a peer without its pieces, and then its author was put back.
In the fourth a synced file was gone too, after all three disks that had it were put back.
`TestAnOwnAttachmentThatWasLostAndRemovedIsNotLocalOnly` holds that such an edit is shown as local-only, and that `attachment rm` ends the wait.

## A third, from the load harness

Seed 3 of the harness that changes membership under faults reported lost and invented values in 3 of 3 runs at `635d3521`, and in 2 of 2 at `a275872a`. In the one that we read, a device that had just woken removed another whose synced edits it lacked.
[They were held](bugs/a-synced-edit-is-held-if-the-remover-lacked-it.md), and the record that we followed came back whole once they were accepted.
One run of each commit also reported a false "synced". In ours, a woken device was running that the harness had neither frozen nor looked at. That it had the edit is not proved.
