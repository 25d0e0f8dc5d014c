package wire

import "time"

// Refusal answers Hello or a request when the server will not serve it.
type Refusal struct {
	Code       RefusalCode
	RetryAfter time.Duration
	Limit      Limit // the limit that was met: LimitMonth with RefusedBusy, and any other with RefusedFull
}

// RefusalCode says why a server refused.
type RefusalCode uint8

// The reasons for a Refusal.
const (
	RefusedBusy    RefusalCode = iota + 1
	RefusedVersion             // the server does not know the version in Hello
	RefusedToken
	RefusedMalformed
	RefusedFull // a Limit was met; the connection stays open
	RefusedDraining
	RefusedStorage  // the mailbox's store failed, or lost this box
	RefusedOutdated // the server knows the version in Hello, and no longer serves it
)

// Limit names what kept a mailbox from taking a deposit, or a part of one. Zero is none.
type Limit uint8

// The limits.
const (
	LimitDisk         Limit = iota + 1 // the disk, or the size allowed to the store
	LimitAddressBytes                  // what one network address may add in a day
	LimitAddressBoxes                  // the boxes that one network address may make in a day
	LimitQuota                         // the parts of one slot
	LimitBox                           // the slots or heads of one box
	LimitMonth                         // the traffic of a month, at a relay too
)

// String says what is wrong with a mailbox that has met the limit.
func (l Limit) String() string {
	switch l {
	case LimitDisk:
		return "its disk or store is full"
	case LimitAddressBytes:
		return "this network address has used up its daily quota of bytes"
	case LimitAddressBoxes:
		return "this network address has used up its daily quota of new vaults"
	case LimitQuota:
		return "this device has used up its quota"
	case LimitBox:
		return "this vault's box is full"
	case LimitMonth:
		return "it has reached its operator's monthly cap on traffic"
	}
	return "it is full"
}
