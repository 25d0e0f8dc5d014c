# The write-ahead tail on a slow disk

**Decision.** Keep the tail. Where a flush takes 10 to 50 ms, it halves the time for an edit to reach the other devices. It
does nothing for a process that starts, syncs and exits, and at 50 ms costs that about one flush.

## The question
Small commits go to `vault.tail` with one flush, and are folded into bbolt later, which takes two. That is a second file
format and about 250 lines. It had been [measured](device-speed.md) only on a fast disk, where it saves about a millisecond.
Phones and small home servers have slower ones, so both sides were built and measured there.

## Method
Both builds are ad4196e. In one, `usesTail` returns false, so every commit goes to bbolt. Each ran as

```sh
strace -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=10000 \
  keystead-lab bench edit --count 60 --records 400
```

and likewise `reconnect` and `sync` with 8 samples, and with 50000. That adds the delay to every flush of devices and
servers alike. Flushes of different files overlap freely and cost the same whatever their size. A real slow disk would
also charge bbolt for its scattered pages, so this is kind to bbolt.

The builds alternated, twice, on loopback with `GOMAXPROCS=4`, on a shared machine with a load average of about 20.
`strace` warned six times that a thread's delay was already set.

## Figures
Milliseconds, first run and second.

| | 10 ms, tail | 10 ms, bbolt | 50 ms, tail | 50 ms, bbolt |
|---|---|---|---|---|
| Edit on four peers, median | **26, 27** | 49, 50 | **106, 107** | 210, 210 |
| The same, slowest of 60 | 38, 65 | 62, 66 | 245, 242 | 261, 265 |
| Ten missed edits after reconnecting, median | 34, 44 | 49, 44 | **69, 72** | 121, 127 |
| The same, slowest of 8 | 429, 58 | 565, 51 | 95, 88 | 2,926, 183 |
| Ten missed edits after starting the process, median | 107, 114 | 98, 116 | 317, 311 | **261, 264** |
| The whole of `keystead sync`, median | 163, 169 | 150, 183 | 471, 483 | **434, 452** |

An edit is one commit at its author and one at each receiver: two flushes with the tail, and four without. The medians
show exactly that. The slowest edits gain little. We take those for edits that met a fold or another commit, and did not trace them,
nor the slowest reconnections.

A new process is slower with the tail by one flush. Before its first record it must make the file, flush the folder and flush the file's first
blocks. That runs while the device dials, but on loopback there is nothing to hide it behind. Three round trips of a
phone's link should, which we did not measure.
