# Watching three mailboxes, or watching one and polling the rest

**Partly replaced.** Small deposits now go to [all six mailboxes](six-mailboxes.md), and a device with a silent peer reads them all.

Mailbox connections are the first thing to run out: 750,000 on each of 40 mailboxes if all 10 million devices are online.
Watching one mailbox would cut that to about a third. Commit `d6fa0f2` does so. It visits the other two for 2 s after an
edit, and every 20 s, which is about as rarely as the promise of 30 s allows when the watched one lies. `39a978c` removes it.

    keystead-lab bench edit --no-relays --pause 3s --records 300 --count 10 --fault withhold
    keystead-lab bench idle --direct --for 5m        # in a network namespace

Both ran side by side on a busy machine, a few commits earlier, so milliseconds are rough.

| | Watch three | Watch one, poll two |
|---|---|---|
| Edit on all devices with no relay, p50 / max of 20 | 7.2 / 25 ms | 6.5 / 24 ms |
| Bytes for such an edit, all devices | 160 kB | 73 kB |
| One mailbox withholds, p50 in each of six vaults | 5.3, 7.6, 10.0, 5.3, 5.6, 7.0 ms | 5.5, 6.2, 5.2, **16,518**, 5.9, 5.0 ms |
| An idle device's IP bytes | 2.5 to 2.9 kB in 10 minutes | 126 kB in 5 minutes |
| The same for an hour, extrapolated | 16 kB | 1.5 MB |
| Mailbox connections of an idle device, by arithmetic | 3 | 1.2 |

Polling halves the bytes of an edit when no relay is up, and is as quick unless the liar is the watched mailbox. Then
every edit waits for the next poll. It also misses the idle budget 75 times over.

It is no bargain for the mailbox either. A watcher costs 8.6 KiB. A poll costs a handshake and a durable check-in, 0.7 ms
of CPU, so 10 million devices would need 18 cores on each mailbox to save 3.7 GiB. Polling hourly would be cheap, and would
let one lying mailbox hold an edit for an hour whenever the relays fail too.

We watch all three.
