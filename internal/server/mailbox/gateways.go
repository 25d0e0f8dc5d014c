package mailbox

import (
	"time"

	"keystead.example/keystead/internal/server"
)

// What browsers write through a gateway is charged to it, as to any address. But one client can use every gateway, so
// all together have only so many addresses' allowances. With the default, that is a quarter of the store a day.
const allGatewaysBytes, allGatewaysBoxes = 4, 64

func (a *allowances) hasGateway(addr server.Source) bool {
	return a.isGateway != nil && !addr.Exempt() && a.isGateway(addr.Addr())
}

// spent returns what counts against addr. The caller holds mu.
func (a *allowances) spent(now time.Duration, addr server.Source) account {
	_, own := a.settle(now, addr)
	if a.hasGateway(addr) {
		all := a.settled(now, a.gateways)
		own.boxes, own.bytes = max(own.boxes, all.boxes), max(own.bytes, all.bytes)
	}
	return own
}
