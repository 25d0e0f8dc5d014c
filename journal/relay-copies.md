# An edit on both relays, or on one with a hint on the other

A device sends each edit on both of its relays. The guess was that sending it on one, and only the signed statement on
the other, would save a good part of the relays' traffic and cost a round trip only when a relay fails. Commit `99e9317`
does that, with the relays taking turns; `6817944` removes it.

    keystead-lab bench edit --count 500 [--count 200 --fault frozen]

The two ran in turn on an idle machine, a few commits earlier. Bytes are those of all five devices at their sockets,
mailboxes included.

| One relay is | Both: p50 / p99, ms | kB an edit | Hint: p50 / p99, ms | kB an edit |
|---|---|---|---|---|
| healthy | 3.34 / 5.66 | 27.7 | 3.45 / 5.23 | 31.5 |
| healthy | 3.54 / 6.20 | 28.0 | 3.59 / 6.19 | 31.3 |
| healthy | 3.53 / 6.19 | 27.4 | 3.69 / 6.45 | 31.8 |
| frozen | 3.57 / 6.13 | 19.2 | 5.28 / 17.24 (max 105) | 37.8 |
| withholding | 3.54 / 5.14 | 19.6 | 4.20 / 6.69 | 24.1 |
| tampering | 3.92 / 5.62 | 35.1 | 4.57 / 6.93 | 38.5 |

The guess was wrong even about bytes. A hint is about 730 B where the whole edit is 1,200 to 1,400, so there is little to
save, and a receiver that gets the hint first asks for an edit that is already on its way. Waiting before asking would
save at most 3 kB of the 28, and would add that wait to every second edit while a relay is bad. That was not built.

We send on both. Bulk is different: backlogs and large attachments are pulled from one source.
