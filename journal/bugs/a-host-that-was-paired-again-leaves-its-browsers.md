# A host that was paired again leaves its browsers

State: open

**How it shows.** Removing the device that serves the web app should remove its browsers too. It leaves them paired, and says nothing, if the host has been paired again:

- The host was removed with `--keep phone`, and its folder joined again.
- After `paper-key replace`, the host followed while `keystead web` ran on, and then the phone followed. The phone names the host's keys in the old vault.

Both were shown on the real programs with Chromium. With `recover --keep-others` on the host instead, the phone is removed. Whoever has the host can change the app, and read the vault at the phone's next unlock.

**Cause.** A browser's identity names the keys that its host had, as `keystead web` read them at its start. `Roster.HostedBy` follows renewals and recoveries back from the removed device. A pairing leaves no such link.

**Until it is fixed,** name the phone too when you remove its host.

**Options, none tried.** A browser could name its host in its statements, but a thief who has the host then chooses what it says. An admission could name the folder's earlier keys, which the inviting device is told.
Or any removal could ask about each browser whose host is no paired device, which needs no new format and covers both cases.

**Test.** `TestRemovingAHostThatWasPairedAgainRemovesItsBrowsers` is expected to fail. It has the first case.
