# Devices that had met only by mailbox never made a direct link

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Two daemons on open addresses had no relay. Once the mailbox stopped too, an edit had not come after 50 s.

**Cause.** Addresses were swapped only on relays.

**Fix.** While no relay is connected, the same sealed signals go to all in the channel of the first mailbox that is up. They fit a lease, so nobody dials.

**What failed.** Lending only the mailboxes that keep a connection: beside a dead relay none does.

**Test.** `TestDevicesThatShareOnlyAMailboxMakeADirectLink`.

**Cost.** A few datagrams for each pair of devices. A mailbox shows no device its outer address, so two NATs still need a relay.
