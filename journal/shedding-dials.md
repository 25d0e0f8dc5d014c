# Shedding dials

**Decision.**

1. A dial that only stands in for unanswered datagrams says that it **can wait**, by a name in its ClientHello. One for an edit, a `sync`, a transfer or a first ticket does not.
2. A server that is behind, or three quarters full, closes such a connection before the handshake. One that is only full [spares a few](bugs/an-idle-server-sheds-a-lone-dial.md).
3. The device takes that as word of overload. It keeps its path up, goes on asking on its lease, and repeats more slowly. Only after 11 to 22 s with no answer does it make a dial that cannot wait.
4. A full mailbox gives a newcomer the place of a connection that has been idle for 5 s, at a bounded rate.

**Problem.** `fleet-servers-die-full` [filled its mailbox](cost-of-the-fixes.md#large-runs-of-070-in-the-making) in six runs of six, and four had `converged` violations. A tenth of it showed two causes.

- **The mailbox is nearly full by design.** A light device has three boxes there, so the 3% without UDP need about 17,900 of its 18,848 places. Dials that stood in for datagrams took the rest in the warm-up.
  In the one late vault that we traced, devices that started after that were turned away, so they had no ticket when the relays died.
- **The overload fed itself.** Two lost asks cost a lease, and a refused dial cost the path. The mailbox served 1,900 requests a second to the end, where it needs about ten, and refused 1,900 dials.

## Options

| Question | Taken | Not taken |
|---|---|---|
| How a server says that it is overloaded | It closes a dial that can wait | A flag in replies, which changes their format. A `busy` for reads: what the kernel drops is never seen |
| How it knows such a dial | A look at the ClientHello. Earlier servers ignore the name | Whether it asks for a ticket: so does a device that has none |
| A device that is never answered | Its second dial cannot wait | Shedding it for ever: a flood of one queue of datagrams would then cut off all who share that |
| Who makes way | An idle connection, first one that has just been given a ticket | Only those: in this workload nearly all are devices without UDP |

Only the first column was built.

## Runs

These are a tenth of `fleet-servers-die-full`: 19,681 light devices, 300 real ones, 15 relays and a limit of 1,885 connections. Signals held the mailbox to a part of a core.
Each row is one run, on eight cores of a machine at load averages of 35 to 400. What that part of a core could do changed with the load, so read the rows as examples. "Late" is the light devices' timers at p99; seconds of it spread the load out.

| Cores | Build | Late, s | Unanswered | An edit: p99, most, s | Violations |
|---|---|--:|--:|---|--:|
| 0.2 | before | 0.7 | 73,179 | 16.2, 34.6 | 32 |
| | before | 0.01 | 22,583 | 0.57, 11.6 | 0 |
| | first form | 4.0 | 386 | 0.28, 1.8 | 0 |
| | **kept** | 0.2 | 3 | 0.22, 0.8 | 0 |
| 0.17 | before | 0.03 | 105,676 | 3.9, 12.6 | 0 |
| | first form | 0.1 | 81,102 | 5.8, 18.1 | 0 |
| | **kept** | 0.2 | 85 | 0.82, 6.8 | 0 |
| 0.22, and 0.05 for 15 s | before | 1.6 | 287 | 1.8, 7.3 | 0 |
| | before | 0.1 | 19,466 | 12.4, 35.8 | 6 |
| | **kept** | 0.02 | 388 | 4.4, 14.4 | 0 |
| | **kept** | 0.09 | 107 | 1.4, 13.1 | 0 |

**The first form failed at 0.17.** It shed dials, but devices still replaced their leases, and turns were given at the full rate. The mailbox never caught up. Both were changed at once, so we do not know what each gains.

A fifth of `fleet-sudden-storm`, at 0.3 cores, filled its 3,770 places before, and light devices took up to 35 s. The first form held 2,798, and took 24 s. The kept one held 1,275 and took 28 s, but its timers were 12 s late.
A tenth of `fleet-breach-day-full`, at 0.25 cores, had no violation with the kept form, and left no device behind.

## What it does not mend

**A crowd whose own host is starved.** `return-16` is meant for two cores. On one that it shared with other work, it had 16,003 violations before and 15,459 after. All were `converged`, but for 105 `fork_flagged` in the second, which were not traced. None was `no_loss`.
At the 50 ms that each device needs elsewhere, they need over a minute of a whole core, so no rule of the servers could keep the 30 s there. Milder starving was not run.
