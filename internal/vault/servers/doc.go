// Package servers is what a device knows of the servers: which there are, where its vault is on them, and what it has seen and
// left in each mailbox. It chooses none and speaks to none: the layer sync does that.
//
// [Editions] follows the publisher of a vault's server list. It keeps the edition in use and those that peers are
// still on, checks each new one against the last, and says when to fetch one and which to ask of peers.
//
// [Places] says where a vault can be found: its present secret and server list, and the earlier ones at which a
// peer may still be looking. Each removal moves the vault, but home is visited for ever, since an old backup knows no other place.
//
// [Boxes] remembers what a device has seen and left in each mailbox.
//
// [Unread] remembers the deposits that a device has seen in a mailbox and could not open. Each means that it may be
// behind. Nothing proves such a sign, so each has an end.
package servers
