# Meeting beyond the first twelve mailboxes

## The problem

A firewall hid from one device the five relays and twelve mailboxes that its vault ranks first. It then had no server, though both devices could reach others of the list. `firewall-hides-the-first-seventeen` showed no meeting in seven hours.
Its peer has no sign of that: it looks like a device that is switched off.

## Options

| Option | Result |
|---|---|
| Visit the whole list | Not built. By arithmetic, a list of 200 would cost every device with a peer in a drawer 200 handshakes at each visit |
| Go three ranks deeper | Not built. It passes the test, and moves the limit to fifteen |
| Take turns by the count of hours | Not built. A device that syncs at the same hour each day would always try the same ones |
| Draw six by the hour's hash, at each sweep | They meet. With a peer in a drawer, the outer and far mailboxes cost just over the 12 kB an hour that the test allows |
| **That, but at one sweep in four after a week of silence** | They meet, within that limit |

## How it works

A device that is cut off draws six whenever it tries the outer mailboxes, and keeps to those that it could write. It states a reach of 15.
A peer that has not heard it for six hours reads six at each sweep. It writes there only to answer, and keeps a mailbox with that device's slot in use for as long as the reach is stated. `firewall-leaves-one-far-mailbox` holds both to 30 s from then on.

## What it costs, and leaves

The first meeting takes six hours with up to eighteen mailboxes. With a longer list it is a matter of chance, and can take days. Until then the stranded device's `sync` exits 7.
Over time, every mailbox's operator may see the address of a device whose peer is silent.
