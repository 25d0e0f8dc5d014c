# H4. Waits with no end

State: fixed

Each scenario file named here failed 5 seeds of 5 without its fix.

## Two new identities refuse each other's bundles
**Found by** a model tester (recovery), in `bundles-after-two-new-identities`. Each sealed to keys that were gone, and the reader kept nothing.
**Fix.** The reader remembers the writer's link key, which only a holder of the vault's secret can put in an envelope. Its next bundle starts with its own chain of admissions, sealed to that key too. That is what a dismissal shows any stranger.
**Test.** `bundles-between-new-identities`. **Cost.** Up to 8 keys in the stored state. The first two bundles are still refused, with advice.

## A busy vault starves a join
**Found by** a model tester (load), in `busy-vault-starves-join`. Chunks waited while pages moved, which for a far device was always.
**Fix.** After 10 s without being level, only a backlog of over 512 KiB holds chunks up. The case's `join` took 18 s.
**Test.** `attachments-pass-a-busy-vault`. **Cost.** An edit can then queue behind one window of chunks.

## An old vault cannot pair
**Found by** a model tester (sizes), in `old-vault-cannot-pair`. The asker listed its latest 512 acts, and was offered the same first pages each time.
**Fix.** It lists them all (letter key 42). A deposit lists them too if a peer with other acts has left an incomplete one, since acts that pass the quota would stall in the same way; no test shows that. Listing them whenever digests differ filled the room for heads at home, and failed `first-address-fills-up`.
**Test.** `TestEveryActIsListed`, which uses the new call and so was not run without it. **Cost.** 9 bytes for each act, in such a pull or deposit. A head that is too large goes without the list.

## A newcomer refuses its dismissal
**Found by** the simulator (`joining-device-refuses-dismissal`, `joining-through-suspended-sponsor`). A short welcome vouched for the newcomer and its sponsor, so neither could turn out to be suspended.
**Fix.** It carries the last 8 KiB of the sponsor's chain, and vouches for nobody whom its acts admit. My first try carried 24 KiB, which failed the limit of `TestPairingOutlastsRenewals`.
**What remains.** If the removed device is further back in the chain than that, about five admissions, the newcomer still cannot check its dismissal. No test shows this.
**Tests.** `short-welcome-from-a-removed-sponsor` and `short-welcome-from-a-suspended-sponsor`. **Cost.** 8 KiB in a short welcome.

## The sponsor is gone
**Found by** the simulator (`sponsor-is-gone`; E2). Only the sponsor's statement could end joining, unless it was removed.
**Fix.** After an hour's silence any level peer will do. A `join` that is still running then fails, since the sponsor may have had more. An hour, and not seconds, so that a closed lid does not make a newcomer show older values.
That first fix was wrong by itself: a model tester (pairing) showed an old password with no warning, in `late-joiner-shows-old-password`. The newcomer now counts an edit as unread, and so warns, until it has the history behind its admission or the sponsor is removed.
The warning's words are those for a missing key, and do not name the sponsor.
**Test.** `sponsor-is-gone-for-good`. The simulator's `settle` still does not require that joining has ended.

## A suspended device is not told
**Found by** the simulator (`unknown-device-behind-lying-home`, `unknown-device-six-hours-late`). A vault that had moved kept one relay at home, and that one lied.
**Fix.** It keeps both. Opening the second only for a visit would leave six hours.
**Test.** `suspended-hears-past-a-lying-relay`. **Cost.** One more idle connection for each device of a vault that has had a removal; bytes not measured.

## A removed device's `sync` runs to its timeout
**Found by** the simulator's turns (seeds 40 and 134). A device that learned of its removal in mid-transfer kept its lane, asked for nothing, and was never idle.
**Fix.** It gives the lane up. **Test.** `TestTurns` runs seed 40.

## A device spins, and `sync` runs to its timeout
**Found by** the simulator's turns (7 seeds of 300). A model tester had seen such a `sync` with a mailbox's `--quota 1`; I did not repeat that on the real programs.
Two mailboxes had different room, and so different plans. One gave the other the turn to take attachments that were not in that one's plan, which handed it back at once.
**Fix.** A mailbox lacks only what its own plan has. **Test.** `TestTurns` runs seed 43.

## Acts that pass the quota
By a reading: all peers shared one run of pages, whose first might be only for an absent one. Past half the quota each now has its own. No test shows this. Seed 89 suggested it, and had [another cause](../simulated-turns.md).

## `join` leaves, and `invite` waits
**Found by** a model tester (pairing), in `join-leaves-and-invite-hangs`. A peer was taken to hold no chunk behind its gap, so the newcomer thought them all lost and left.
**Fix.** Behind a gap, a peer holds what its whole list does not name. **Test.** `newcomer-gets-what-is-behind-a-gap`.
