package udpserver

import (
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/server/share"
)

// Anyone may tag his datagrams, which gives him no more than ports do. Only a listed gateway has a larger allowance.
const (
	// gatewayRates is how many addresses' rates one listed gateway has, and allGatewayRates how many all have together.
	gatewayRates, allGatewayRates = 4, 64
	// One part in keptFromTags of the leases is kept for devices that come by themselves.
	keptFromTags = 4
)

func newGatewayRates(seed uint64) *share.Ledger {
	const address = int64(time.Second / unit)
	return share.New(share.Config{Rate: allGatewayRates * address, AddressRate: gatewayRates * address, Burst: burst, Seed: seed})
}

func tagged(a Addr) bool { return a.Tag != datagram.Tag{} }

// account returns the ledger that holds a proved party to its rate, and who it is there. A listed gateway's is divided by its
// tags' shares, so that a client gains nothing by making up vaults. A gateway that makes up shares takes only from its own clients.
func (s *Server) account(p party) (*share.Ledger, share.Payer) {
	payer := p.payer()
	if !tagged(p.Addr) || s.config.IsGateway == nil || !s.config.IsGateway(p.Remote.Addr()) {
		return s.rates.proved, payer
	}
	clear(payer.Vault[copy(payer.Vault[:], p.Tag[:datagram.ShareSize]):])
	return s.rates.gateways, payer
}

// hasRoomFor reports whether there may be one more lease, from an address.
func (s *Server) hasRoomFor(from Addr) bool {
	t, most := &s.leases, s.config.Leases
	return t.count < most && (!tagged(from) || t.tags < most-most/keptFromTags)
}
