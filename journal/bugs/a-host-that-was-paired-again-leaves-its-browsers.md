# A host that was paired again leaves its browsers

State: fixed

**How it showed.** Removing the device that serves the web app should remove its browsers too. It left them paired, and said nothing, if the host had been paired again:

- The host was removed with `--keep phone`, and its folder joined again.
- After `paper-key replace`, the host followed while `keystead web` ran on, and then the phone followed. The phone names the host's keys in the old vault.

Both were shown on the real programs with Chromium. Whoever has the host can change the app, and read the vault at the phone's next unlock. No release had it.

**Cause.** A browser's identity names the keys that its host had. A removal looked for proof that the removed device had those keys, and took the lack of proof for a no.

**Fix.** It now needs proof that another device is the host. That is a line of renewals and recoveries from the named keys to a paired device, with no other removal or pairing on any branch.
Without it, the removal of any computer takes the browser too, unless the owner keeps it by name. The price is that question at each removal, until the browser gets new keys, which name its host afresh.

| Other option | Why not |
|---|---|
| The browser names its host in each statement | A thief who has the host chooses what it says |
| An admission names the folder's earlier keys | It misses a machine that was wiped before it joined again |

**What no rule can see** is the app moving to another machine while its first host stays paired. That leaves every device the same bytes. The manual says to give the browser new keys then.

**Test.** `TestRemovingAHostThatWasPairedAgainRemovesItsBrowsers` has both cases, and one where a copy of the host stays paired. All three failed with the old rule.
