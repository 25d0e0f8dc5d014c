# Ports that close together pass for a crowd

State: open

**Found by** the author of [the rule for crowded mailboxes](../idle-devices-in-a-crowd.md), of which it is the price. 0.8.0 does not have it.

**How it shows.** Half or more of an idle device's mailboxes, but not all, stop passing datagrams in one beat, and still take connections. The device dials them after up to two minutes, where it took 28 s.
That breaks promise 5 only if one of those is the only path that delivers, while a relay is connected and another mailbox answers. Nothing is lost. An edit, a `sync` or a wake dials as before.
By a reading, mailboxes that fall silent on purpose can do the same to one whose port has closed, for up to 3.5 minutes. They can also cost it a beat when its ask is lost just after a restart.

**Cause.** A mailbox that says nothing may be overloaded or out of reach by datagram, and only a dial tells which. One dial of each by every idle device is the load that the rule removes.

**Tried.** One dial for all, whether or not another mailbox has answered. That found two to six closed ports in 30 s, but not if the dialled mailbox is dead or lies.
It drew needless dials and reads on a link that loses a few datagrams, and in the model at load 2 idle devices sent 1.5 times the usual, not 1.4.
A sealed word that a mailbox sends unasked, for the asks that it has dropped, would end the doubt. It costs two thirds of answering those asks, and was not built.

**Test.** `TestFourClosedPortsOfSixAreFoundWithinThePromise`, expected to fail. `TestPortsThatCloseTogetherAreFound` and `TestOtherMailboxesCannotKeepADeviceFromOneForGood` hold the bounds.
