# The advice for lost keys went in a circle

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With the sector of the device's keys lost, `sync` said to recover, and `recover --keep-others` said to sync. The hint named only ways that drop local-only edits.

**Cause.** Neither message named `--no-sync`, which works.

**Fix.** Both do. The refusal is now `ErrNotRefilled`. It stays, since only the owner may say that a restored folder need not catch up.

**Test.** The transcript `renew_unrefilled`.

**Cost.** None.
