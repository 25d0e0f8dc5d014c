# Packages out of the scheduler

## The problem

`sync/schedule` was the last package of over 6,000 lines, with over 7,600, and had no test beside it. [Its parts](crowd.md#the-schedulers-parts) each held a pointer to the `Scheduler`,
so any of them could do anything. Besides the downloader's own two files, six reached into its lanes. The measure of lateness, which every wait rests on, lay in the speaker.

## The options

| Option | Verdict |
|---|---|
| A package for each part, with an interface back to the `Scheduler` | Not built. It would give the ties new names, and cut none |
| Parts that are given facts and return a plan, as `muster` and `reach` are | Not built. A transfer reads most of what is known of each link and peer, so each Flush would copy both tables. It is a rewrite, which digests could hardly check |
| Layers: the tables first, and then the parts that need nothing else | Chosen |

## What was done

| Package | Lines | Owns |
|---|---|---|
| `tuning` | 140 | nothing: the struct of waits became constants |
| `clock` | 90 | the time, and the lag of timers |
| `link` | 590 | the links, the measures of the device's own link, and what waits to be sent |
| `peer` | 710 | the peers and their sources |
| `fetch` | 1,070 | the lanes, trials and arrivals |
| `upload` | 320 | the one upload, and the turn for attachments |

`schedule` keeps about 5,200 lines. A script made the move from the types of each selector, and exported only what another package uses. It could be run again over others' fixes.
The simulator's digests stayed the same, by connection and by datagram: each scenario once, and 125 random runs.

The downloader seemed to need a dozen or so calls back. Most of them touched only a link, a peer or its own lanes, such as sending, sealing and expecting an answer, and went down with those.
The rest, taking in a page and announcing it, became a function that comes with each piece. The uploader is given five facts, and its caller's way to plan a deposit.

## What is still tied

- The rows of `link` and `peer` have exported fields, and the layers above write them. The compiler holds who may call whom, but not who may set a field.
- That a peer has spoken is noted in `fetch`, though it reads like `peer`'s job. A peer on a new connection fails its lane in the middle of that step, and another order would change behaviour.
- Rounds, speaking, calls, deposits, dials, strangers and copies still share the `Scheduler`. Choosing paths reads the round and the speaker, and starts work in both.
  Strangers and copies take in letters and begin rounds. None of them could leave by a move alone.
