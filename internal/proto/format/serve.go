package format

// Serve is the act by which a device offers the vault servers of the owner's own. Its body is a short, unsigned server list, or
// empty to end the offer. A locked device may sign it, since a NAS is mostly locked and its address may change.
const Serve Kind = 24

// MaxServe bounds the body of a Serve.
const MaxServe = 4 << 10
