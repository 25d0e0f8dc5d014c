# Shedding dials

**Decision.**

1. A dial that only stands in for unanswered datagrams says that it **can wait**, by a name in its ClientHello. One for an edit, a `sync`, a transfer or a first ticket does not.
2. A server that is behind, or three quarters full, closes such a connection before the handshake.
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
