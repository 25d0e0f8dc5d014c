# Listing 30,000 records, and filling in one

**Decision.** The first lookup of a site after an unlock merges only the records that can answer it. A plain host skips IDNA mapping and a regular expression.

## The problem

With 30,000 realistic records, `List` took 520 ms in an earlier study by a model, and a fresh autofill process 183 ms and 85 MiB. An iPhone gives such a process about 120 MB. The targets were 100 ms, and 100 ms and 50 MiB.

I measured again with `keystead-lab link listing`, on four cores of a machine whose other cores were overloaded. That makes all times here about 1.7 times the study's, and they vary by a fifth between runs. Each is a median of five.

| Change | `List`, ms | Autofill, ms | Its memory, MiB |
|---|--:|--:|--:|
| Before. The mask had become simpler since the study | 206 to 239 | 272 to 352 | 97 |
| A plain host needs no mapping | 147 to 165 | 311 to 358 | 97 |
| And a `Reader` glances | 165 | **102** | **39** |

## Listing

A third of the time went to parsing each address twice and masking it once, and most of that to IDNA tables and a regular expression that change nothing in `www.example.com`. A fuzzer holds the shortcut to the long way.

What is left is flat, and mostly cache misses: about 5 µs a record here, for its writes, its path's claims, its state of sync and the sort. The floor, of copying 30,000 results of some 300 bytes, is under 5 ms.
Keeping each record's summary would get near that, at about 10 MB and with a cache to keep right. It was not built: the page draws from paths, and asks only for the rows in sight.

From the study's patch I also took two things that I did not time again. `mv`, `rm` and a mistyped path fetch paths and not records (672 ms to 37 there), and `audit` judges passwords on all cores (3.3 s to 1.1).

## Filling

Half of the time merged all records, and half indexed all hosts, to answer one question. `get` already had a way round that, a sieve that picks the families which ever named a path.
It now also picks by host, and then once more by the paths of what it found, since a login's name and doubts depend on its namesakes. A property test compares the answer with the whole vault's, with and without a checkpoint.

| Option | Verdict |
|---|---|
| Store an index by host | A new stored format, which must be right after every merge and erasure. Not built |
| Search the raw bytes for the host's name | Wrong for capitals, and for names in other scripts. Not built |
| **Parse every stored address, on all cores** | Chosen. It is a fifth of what is left |

A `Reader` used to merge as it unlocked, because the app may erase the checkpoint under it. It now reads and checks the same bytes then, and keeps them sealed. So it decrypts twice, which is about a fifth of its time. The floor, one decryption and one scan, is near 20 ms here.

A second lookup in the same process merges everything, as before. So does a site with over 64 records, and [one with a conflict or a doubt](bugs/the-first-lookup-leaves-out-a-warning.md).

**A wrong guess.** My first version gained nothing, twice: a `Reader` has no worker to leave work to, and is always "hurried", and each of those kept it from glancing. Only the profile showed that.
