# Compressing what listings show

## The problem

The benchmarks filled records with random bytes, which hid that nothing was compressed. With records like a person's (`lab/person`), 2,200 imported ones took 19.3 s at 256 kbit/s. Git took 12.8 s, and 17.7 s with each record encrypted.
A record has about 143 bytes of values and took 269 on the wire: field names, dates, the path and the import's mark were spelled out each time.

Compressing before encrypting lets a size confirm a guess of whatever shares the compressor with the guess. So the rule came first: only framing, and the paths, user names and hosts that listings show unmasked, may enter.

## What was tried

`keystead-lab link bulk`, one sample each unless a range is given, on a busy machine. The floor, with secrets left as they are, is 6.4 s.

| Design | Seconds | kB down | Times the floor |
|---|---|---|---|
| Nothing compressed | 20.4 | 591 | 3.2 |
| Git, each record encrypted | 18.0 | 530 | |
| An earlier trial: all but hidden fields, with tables of run lengths (not measured again) | 9.4 | | 1.5 |
| Only what the rule lists, with gaps in one outline | 10.4, 10.6 | 297 | 1.6 |
| The same, with the import's mark taken for framing | 8.4 | 236 | 1.3 |

With another seed that took 8.5 and 8.9 s, and 900 records took 3.5 s to that git's 8.0. On the lossy link it took 10.2 s to 18.5, which misses the target of a half. Of the 236 kB, about 140 are secrets, 53 the outline, and the rest hashes, padding and the network's own.

The earlier trial broke the rule: it compressed whole addresses, and one may hold a token. It also named what stays out, so a new kind of value would have gone in. `records/listed.go` names what goes in.

I first guessed that the 16-byte fingerprint of each imported record was the excess, and planned to shorten it. A dump of a real import showed that it has a 24-byte mark in that place, which holds a number for the file, a date and the product's name. None of that follows from a value. The other product's ID of the item still stays out.

An imported record's family is a hash of its path, user name and *whole* address, so it stays out too, like every other hash.

## The library

Bytes of the compressed outline for 2,200 records, beside 192,000 to 238,000 of secrets and hashes:

| | DEFLATE, default | DEFLATE, best | Zstandard, best | Brotli, best |
|---|---|---|---|---|
| Two bodies | 53,718 | 52,505 | 53,906 | 43,996 |
| A snapshot in 35 pieces | 70,267 | 69,931 | 72,579 | 62,661 |

Zstandard gains nothing on so little text. Brotli would save 4% of the whole, and add its dictionary to the browser's download. `compress/flate` was already in every build, the browser's too.

## What it costs a cold start

I expected reading half the bytes to pay for inflating them. It does not. `keystead-lab link listing`, 30,000 records, a process that fills in one login, in two alternating runs each:

| | Milliseconds | Without compression, beside it |
|---|---|---|
| `compress/flate`, and new memory for each outline | 158, 161 | 124, 95 |
| The inflater of `klauspost/compress`, and that memory kept | 126, 101 | 102, 83 |

Inflating such a vault's outlines takes 23.6 ms with the first library, 17.7 with the second and 10.7 with Zstandard, whose output is 9% larger. The second adds 143 kB to the browser's 45 MB, before that is itself compressed.
The rest could not be won back, so a snapshot or edit of over 3 MiB, about 10,000 records, is left as it is (`records.MostCompressed`). Below that the cost is at most 7 ms, by arithmetic. The price is that a larger vault's first sync moves as many bytes as before.

## Bounds

A plaintext may be at most eight times its sealed size, and a writer pads up to that. So the limits that count sealed bytes still bound memory and time. Real records gain about 2.5 times.

## What sizes still say

- A guess of a path, user name or host may be confirmed, within padding of 1/32 to 1/16. The security page says so.
- The lengths of secrets are framing, and count as they always did.
- A snapshot is ordered by its changes' IDs, which are salted hashes of them. The order shifts its compressed size at random, but the salt is never in a snapshot, so that tests no guess.

`TestASealedBulksSizeDependsOnNoSecretsContent` replaces every secret in a body and in each piece, and compares both the sealed size and the bytes that enter the compressor.
