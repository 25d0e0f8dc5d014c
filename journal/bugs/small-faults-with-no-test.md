# Small faults that have no test yet

State: open

**Found by** models, most by a reading of the code while they fixed its neighbours. No fix was tried.

| How it shows | What a test needs |
|---|---|
| `sync` can pass its `--timeout`: by up to 3 s beside a stopped daemon, or by a large vault's merge | A measured time |
| In a vault where others keep saving, a one-shot `sync` makes six to eight more flushes after its deadline. With 1, 100, 300 and 600 ms for each, `--timeout 8s` took 2, 10, 12 and 16 s, in one run each. At a load of over 400 on 32 cores it ran [17 and 20 s over](../the-last-proof.md#each-violation) | A slow disk on the virtual clock |
| After crossed uses of the paper key, the alarm advises `recover --keep NAME` "on one device". On the device that came from the older backup, that exits 6 with "device not found". It works on one that knows the others. Seen twice, on the real programs | A transcript with two backups |
| A restored device's alarm says that it waits for a peer that has answered, and offers to remove it. Seen only [in the simulator](two-rare-ends-of-a-recovery.md#a-restored-device-waits-for-keys-that-are-gone) | A check of the names in that script's alarm |
| A move made by 0.6.0 is known to a locked device only after its next unlock, so its backups until then do not warn | A stored folder |
| A full disk quota, which free space does not show, ends a mailbox's start | A file system with quotas |

## Seen while fixing others

A test that is named here is expected to fail. The other faults have none, and most were only read.

- A damaged folder is refused if it has a bad sector, on Windows or without hard links.
- After real loss, a removal or a move before the refill can reuse a revision's number, [since those must not wait](a-purge-before-the-refill-reused-a-number.md). `rsync` without `--checksum` can skip a save of the same second.
- After a move, the last hint of `sync` on a device that has not followed is the general one for being behind.
- A split export's parts do not name their export.
- `list sign` cannot see a wrong key on an edited list. Test: `TestSigningAnEditedListWarnsOfAnotherKey`. An edit drops the publisher with the signature, and to keep it would change the list's format. The command prints the key that has signed.
- `run` still loses about one in 1,000 signals that are sent in its first 15 ms. A model tester measured that.
- A second `--clip` of one password is cleared by the first one's timer. Test: `TestASecondCopyOutlastsTheFirstOnesTimer`. A file that names the latest timer was considered, and not built: if two copies cross, or the later timer is killed, the password would stay on the clipboard for good. To clear early is the safe side.
