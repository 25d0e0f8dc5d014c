# A monthly cap that vaults hear of in time

**Decision.** `--monthly-cap` counts a server's traffic in a file. At 85% the server announces the cap, at 95% it refuses, and from 99% it sends nothing. A device treats a server that announces as failing, and goes on using it.

## The problem
[The only bound on a bill](bounding-the-bill.md) was a steady rate. 200 GB a month is 75 kB a second, so a 10 MB file took over two minutes on an idle server.
And a server that simply stops takes with it each large deposit that it holds.

## Options
Only the first column was built.

| Question | Taken | Not taken |
|---|---|---|
| What is announced | One bit, in Welcome and in a datagram's reply | Bytes left and a date. A device could do nothing more with them, and a liar could choose them. A new frame: earlier releases end a connection at an unknown type |
| What a device does | Adds a stand-in, as for a server that fails. So a lie does less than a refusal, and a list on which all say so still works | Leaves. That would stretch the rest of the month, but a peer of an earlier release stays, and large deposits would miss it |
| Telling those already there | End every connection and lease once, as a restart does | A message in mid-connection, and another kind of datagram |
| The count after a crash | Written ahead by a five-hundredth of the cap, beside the traffic. A crash wastes that much at most | Written every few seconds: at a gigabit that forgets hundreds of megabytes |
| A clock that goes back | Gives no new allowance | Trusting it: a board with no battery would get a new month at each boot |
| `both` | One count | Halves, as for the rate: the relay would leave most of its half unused |

## What I got wrong
I first meant to refuse until the month ended. But a refusal costs a handshake, about 2 kB, and a device comes back every two minutes. By arithmetic that is 60 kB an hour for each, four times what serving its lease costs.
Closing at once is no better, since devices then return every 24 s. So the last stage has the kernel drop what comes to the port. Devices then see a black hole, which adds 2 s to a `sync`, and only those that heard a refusal can say why.

## Tried on the real programs
One mailbox of five had a cap, and a packet filter counted its bytes on loopback. One run each.

| | |
|---|---|
| The count, against the filter's | 9.0 MB for 8.3. It assumes packets of 1,400 bytes and IPv6's headers |
| A cap of 6 MB, met by one upload | all three stages within 20 ms; counted 6.08 MB, by the filter 5.64 |
| Sent in the next 100 s, while five devices dialled | 0 bytes; 11 kB came in |
| Two devices of 22f47cc with only that mailbox | sync while it announces; exit 7 once it refuses |
| The same with a second mailbox | sync at every stage |

## Limits
The warning is a tenth of the cap: three days at a steady pace, but minutes under a flood. Anybody who can send a public server its cap can silence it for the month, which is why there is none by default.

## Each step

| From | The server | Devices |
|---|---|---|
| 85% | serves as before, and announces the cap | use stand-ins too, and copy to them what waits there. `status` and `doctor` say why. Earlier releases notice nothing |
| 95% | refuses everybody, with the reason | use the stand-ins alone |
| 99% | sends nothing. Behind a proxy, or off Linux, it still turns each dial away | take it to be down |

It logs each step, and resumes by itself. Transfers under way can pass a cap by a few megabytes. What is sent to a silent server is not counted, and cannot be stopped.
One greedy client can use up a public server's month in hours, so set `--address-rate` too. A vault with no other server on its list stops syncing through this one.
