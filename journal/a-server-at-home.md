# A server at home

**Decision.** `daemon --serve` starts `keystead-server` as a child, and offers it to the vault as one of [the owner's own](the-server-list.md), with its addresses outside and at home.

## The problem

An earlier study by a model put the servers on a NAS. With no hairpin NAT, an edit from outside sat in the mailbox on the NAS's own disk and never reached its vault, since the one listed address did not work from within. Setting it up also took a token, a list and two ports.

## In the process, or beside it

| Option | Verdict |
|---|---|
| Link the server into `keystead` | One file to install. But code that faces the internet would share memory with unlocked passwords, and every `get` would carry the mailbox's store. Not built, so not timed |
| **A child process** | Chosen. It needs the second program, which every release has. It runs as the same user, so this guards memory and not files |

The child ends when its input closes, so a killed daemon leaves no port taken. It goes on while the daemon makes way for a command that replaces its keys.

## Addresses

The offer has those from `--advertise`, and then up to three local IPv4 addresses. Outside first costs a device at home one short wait. The other order would have every traveller dial a private address on a stranger's network first.

An offer is an act in the history, and a device may sign only so many. So IPv6 addresses, which may change daily, are listed only if given, and an address that goes is dropped only when another comes.
The daemon repeats its offer every ten seconds, which costs nothing if it stands. That one rule covers a renewal, a move and a restore, each of which ends or delays an offer.

## The question in `init`

A person who gave no `--servers` used to learn only afterwards that his devices would meet on the local network alone. `init` now asks him first, since a list that is set at creation needs no second passphrase, and a slip in its address is asked again before anything is made.
One line takes all three answers: Enter, a list, or `serve`. A numbered menu would need a second question for the list. It does not ask for the outside address, which few know then, and names the command for that.

## Tested

In namespaces, behind a router that forwards one port from outside only, with no list and no direct links: a device at home and one behind a symmetric NAT pair and sync, also after the server is killed, and after its daemon is.
A renewal and a change of address were not tried.
