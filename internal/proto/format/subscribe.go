package format

// Subscribe is the act by which a device says where it can be woken. Its body is a Web Push
// subscription, or empty to end one, and Op.Generation counts the removals that its signer knew of.
// A locked device may sign it, since push services replace endpoints at any time.
const Subscribe Kind = 20

const (
	// MaxSubscription bounds the body of a Subscribe.
	MaxSubscription = 1200
	maxSubscribeOp  = 64
)
