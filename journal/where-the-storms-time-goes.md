# Where the storm's time goes

**Question,** written before the machines were borrowed. The main job at full size is 600,000 devices that return within 10 s, on top of 3.4 million that stay online, with 30% lacking UDP, as a third of the mailboxes fail.
It has never been run whole: the [earlier run](storm-on-a-network.md) had nobody staying online, and 5% without UDP. One machine holds one mailbox at half its load, with [ideal relays](the-storm-rig.md), and so cannot say
how long the whole takes, which of relays, gateways, mailboxes and the devices' own waits takes that time, or who is last.

**Plan.** Three fortieths run first, on 19 machines, to size the rest. Then the whole runs once.
