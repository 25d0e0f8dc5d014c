# The whole storm on a real network

**Questions,** written before the machines were borrowed. One machine of 32 cores holds three fortieths of the [sudden storm](light-devices.md), over loopback, so it cannot answer them.

1. The one whole storm, [on earlier code](fleet-runs.md), collapsed in the layer of packets and connection tracking. Does that layer now carry 600,000 devices that return within 10 s,
   with round trips of 40 to 150 ms, 0.5% loss and an MTU of 1,500, while a third of the mailboxes really lose power?
2. The mailbox's log for small parts, its batched receipts and the device's tail have met only simulated power cuts. Do 20,000 real devices and 150 servers keep every promise through real ones, and through a partition?

**Plan.** The three fortieths run first, on ten machines, to size the rest. Then each question gets one run, on the fewest machines that this sizing allows.

**A third question,** written after those runs. The whole storm overloaded its mailboxes, and the three fortieths vary too much with their machines to judge [the cure](overloaded-mailboxes.md).
Does the whole storm now meet its target, and is every forgery that arrives logged? One more run, laid out as the first.
