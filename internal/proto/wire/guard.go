package wire

// Guard is no part. A CheckIn names it in Keep to say that its sender reads the slot's parts before it drops them. While a slot
// that was so written has parts, a mailbox refuses any CheckIn without it: a disk that is put back may bring back a release
// before 0.8.0, which cannot read them. Earlier mailboxes take it for a part that is missing.
var Guard = PartID{'g', 'u', 'a', 'r', 'd', 0, 0, 4}
