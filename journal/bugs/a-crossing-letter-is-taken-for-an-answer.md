# An edit is 2 to 4 s late if the relays fall silent while a peer's letter is on its way

State: open

**Found by** a model, which asked why the scenario `silent-relay` passes only by its seed.

**How it shows.** Every relay in use falls silent, a device pushes an edit, and a letter that its peer had sent just before then arrives.
The edit takes 2.4 s, where it takes 0.14 s with no such letter. Nothing is lost, and the promise of 30 s is kept.

**Why `silent-relay` fails.** Seeds 1 to 600 at `4c087ac0`, with other limits in place of its 200 ms:

| Limit | Failing by TCP | Failing by datagram |
|---|---|---|
| 200 ms | 280 | 277 |
| 1.5 s | 8 | 2 |
| 5 s | 0 | 0 |
| 200 ms, with servers at most 5 ms further than the nearest and not 40 (300 seeds) | 0 | 0 |

Most of the first row is the scenario's fault: two legs can take 164 ms, and the wait for a missed answer is three round trips, or twice the time of an answer that has just been late.
The last row is now the scenario `silent-relays-just-after-pairing`. `silent-relay` stays as it is. The second row is this bug: six of its eight seeds by TCP were traced, and each has such a letter.

**Cause.** Whatever shows that a peer is here ends the wait for its answer (`Downloader.Spoke`). The device then calls only after `LiveFor` and two waits.
`calling.replied` starts the wait again if the peer spoke before the push could reach it, but that covers too little:

- A greeting ends the wait in `takeRequest`, which starts none (seed 36).
- A peer that counted as away has no wait to start again, when its late acknowledgement of an earlier edit comes (seed 322, by a reading of the code).

**Tried.** `lab/trials/crossed-answers.patch` starts the wait again in both cases, and after an up-to-date reply. No seed of 600 then takes over 1.5 s, on either transport.
The test below still takes 2.4 s with it, so there is a further case, which was not traced.
The patch was not kept: in a crowd many acknowledgements are late, so it may add calls just when servers are overloaded, and no large run was left in which to see that.

**What might cure it.** Give a push a clock of its own, which only a statement that covers the edit stops.

**Test.** `lab/sim/known/greeting-crosses-a-lost-edit.txt`.
