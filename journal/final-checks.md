# The final checks of 0.6.0: outside cases, power cuts and fuzzers

**Result.** None of them showed a loss or a wrong answer. Examining one failure led to [a needless refusal](bugs/renew-with-a-name-is-refused-in-a-full-vault.md), which is fixed.

A model that wrote none of the code ran them on a build of 5a313511. The machine was shared, with a load of 70 to 240 on 26 cores at first.

## Cases from outside the project

These are black-box checks that earlier model testers wrote, one for each bug or cost that they found. They are not in the repository.

| What | Passed |
|---|---|
| The real programs, in network namespaces | 215 of 226 |
| Scripts, by `keystead-lab sim --seeds N FILE` | 24 of 29 |
| The browser extension 1.8.4 in Firefox, once with `browser host` named directly and once by `browser install` | 33 of 33 each; its two passkey checks are skipped |
| The extension 1.10.5.1 in Firefox and in Chromium, by `browser install` | 35 of 35 each |
| The arm64 and arm builds under qemu, beside a native device | 9 of 9 steps each |

All but the last row ran again on 48f35037 with that fix, and every verdict was the same. So it was on f3036b06, without the case of 650 renewals.

### The sixteen that do not pass

They are those that failed before. To see that none hides another fault, a copy was run with the change in the third column. **Every such copy passes.**
So do the project's own tests in the last column, but for the last two rows'. [A second reader](changed-tests.md#checks-from-outside-the-project-that-were-replaced) had judged most of them; this one ran them too.

| The case asks that | Why it fails | The copy | In the project |
|---|---|---|---|
| An approval, a late puppet or a late renewal applies no edit of a thief's (three cases) | `devices remove` now syncs, so the thief hears of it and the set-up ends | `--no-sync` | `approve_renewed_thief.txt`, `late_puppet.txt`, `late_renewal.txt` |
| A synced edit is not held in silence | The same: the NAS hears of the removal before it takes the edit | `--no-sync` | `remove_offline.txt` |
| The paper key on the NAS brings the laptop back | The owner must now name the members. The command says that the laptop is still out, and to give `--keep`. The thief's edit does not apply | `--keep laptop`, `--no-sync` | `roll_named.txt` |
| Two recoveries raise no alarm that cannot be ended | Crossed lists of members put both devices out | follows the alarm's next step | `roll_crossed.txt` |
| Bundles cross after two new identities | The recovery had not heard of the new keys, which are suspended | follows the alarm's `devices approve` | `roll_crossed.txt` |
| A vault can pair after 650 renewals | `renew` now syncs first: 2.6 s beside absent peers, for 0.4. The set-up passes its 900 s | `--no-sync` | `TestEveryActIsListed`; see below |
| A suspended backup holds up no `get` | The file has no name until it is whole, so the case never sees it begin. So too at 0.5.0 | stops it after 1 MB, and `get` must succeed | `TestASuspendedBackupHoldsUpNoOtherCommand` |
| A code that names only dead servers still pairs | It finds no such code in 299 | pairs with half the servers dead, by a code that names a live one | `TestAPairingFindsTheServerThatWorks` |
| A purge is erased beside a dead peer (20 seeds of 20) | Erasing waits for every paired device | removes that peer | `holes-beside-a-dead-peer` |
| An edit on an old copy outlives the others' erasing (20 of 20) | The same: nothing is erased | expects that; all end with the edit | `synced-on-an-old-copy-beside-erased-history` |
| A slow remover holds no synced edit (20 of 20) | It is held: [the price of exact cuts](exact-cuts.md) | requires the warning, and accepts it | `slow-remover` |
| A removal leaves a shown value alone (14 of 20) | With nothing erased, a newer value arrives. Exactly those 14 seeds show it before the removal too | its author shows that value, and nothing is held | `upgrade-cut-tip-out-of-reach` |
| A transfer leaves slow liars within 30 s (1 of 300, seed 94) | **[An open bug](bugs/H5-late-on-slow-paths.md):** late, not lost | 30 s more | `slow-liars-keep-a-transfer`, an expected failure |
| An edit with two of five devices online costs 35 kB | **A missed target:** 44, 44 and 44 kB. 0.5.0 took 68 | none | `TestCosts` bounds it in the simulator |

**One replacement is less strict.** `TestEveryActIsListed` guards the old cause, and was now seen to fail with the fix taken out. But no test pairs a device after that many renewals.
A script with `repeat 30 renew A keep`, `repeat 650 renew A` and `pair A B` passes. It takes 53 s of processor time, so it was not added.

## Power cuts

```sh
CGO_ENABLED=0 go run ./lab/powercut --bin bin --kernel DIR --seed 38001 --disks 54
```

Seeds 38001 to 38054, 39001 to 39020 and 39101 to 39120, several at a time, made **940 cuts, with no violation**. [The first series](power-cuts.md) had 570.
In 234 of them processes were killed too. The checks covered 2,616 sets, 377 attachments, 401 imports, 387 purges, 36,711 edits that the peer showed as synced, 295 new folders and 36,745 receipts.

## Fuzzers

```sh
go test ./PACKAGE -run '^$' -fuzz '^NAME$' -fuzztime 30s -fuzzminimizetime 2s -parallel 2
```

All 82 ran, with 17 million inputs, and **none found a failing input**.

Three runs ended in `context deadline exceeded` just as their time ran out. That is a race in Go 1.26's `internal/fuzz`, which compares the deadline's error with that of a context that may not have ended yet.
They ran again by count, which sets no deadline, and passed: the datagrams' `FuzzRequests` and the words' `FuzzDecode` with 1.5 million inputs each, and `FuzzCallsAndUpToDates` with 10,000.

Under that load the core's four fuzzers of letters and `FuzzMailboxReplies` tried only 69 to 162 inputs each, which shows next to nothing.
With three minutes each and no minimizing they tried 10,000 to 30,000, and passed. That is still shallow. The second runs were on 48f35037 with the fix.

## Not run

The Windows build under Wine. The power cuts and the other fuzzers were not repeated after 5a313511.
