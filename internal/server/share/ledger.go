package share

import (
	"math"
	"sync"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
)

const (
	// Tick is how often debts are paid.
	Tick = 10 * time.Millisecond
	// Grace is the debt that a Payer may have without waiting. It is enough to wake and send a password.
	Grace = 32 << 10
	// MaxDebt bounds what a site can get ahead of the rates by making up vaults, each of which has its own Grace.
	MaxDebt = 1 << 30
	// debtorWeight is what each debtor counts towards MaxDebt beside its debt, which bounds the memory for them.
	debtorWeight = 16 << 10
	// turn is what one debtor is paid before the next.
	turn = 2 << 10
	// siteRates is how many addresses' rates an IPv6 site may use at once.
	siteRates = 4
	// addressBits sizes the table of addresses' rates. Those with the same keyed hash share one.
	addressBits = 14
)

// Config sets up a Ledger. Rates are in units a second, and 0 is no limit. A unit should be about a byte's worth.
type Config struct {
	Rate        int64         // in all
	AddressRate int64         // for one address
	Burst       time.Duration // how much unused rate is saved up
	// A site may use Ration at those rates, and earns it back at RationRate.
	Ration, RationRate int64
	Seed               uint64 // a secret
}

// Ledger holds traffic to two rates. What is spent beyond them becomes its Payer's own debt, so nobody waits for
// another's. The rates then pay debts off in equal turns: among sites, among a site's addresses, and among an
// address's vaults. While the rates suffice it holds nothing. It is safe for concurrent use, and a nil one limits nothing.
type Ledger struct {
	config Config

	mu        sync.Mutex
	settled   time.Duration // when debts were last paid. What the rates have earned since is kept for those
	all       bucket
	addresses []bucket // nil until it is needed
	rations   []bucket // likewise
	root      account
	accounts  map[key]*account // all that have a debt
	waiters   int
}

// account is a debt: a Payer's, or the sum of its members'.
type account struct {
	key
	parent  *account
	debt    int64
	debtors int64      // the Payers in it
	members []*account // the one whose turn it is comes first
	given   int64      // to that one, in this turn
	waiters map[Waiter]struct{}
}

// Waiter waits for a debt to be paid.
type Waiter interface {
	// Resume must not block, or call the Ledger.
	Resume()
}

// bucket is when all that has been taken of a rate is earned back, in seconds.
type bucket float64

// New returns a Ledger with no debts. Its clock starts at 0.
func New(config Config) *Ledger { return &Ledger{config: config, accounts: map[key]*account{}} }

func (l *Ledger) exempts(p *Payer) bool {
	return l == nil || l.config.Rate == 0 && AddressOf(p.Addr) == 0
}

// Spend counts n units for p, and reports whether p must now wait.
func (l *Ledger) Spend(now time.Duration, p Payer, n int) (wait bool) {
	if l.exempts(&p) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(now)
	if debt := int64(n) - l.take(AddressOf(p.Addr), int64(n)); debt > 0 {
		l.borrow(&p, debt)
	}
	return l.owes(&p)
}

func (l *Ledger) owes(p *Payer) bool {
	a := l.accounts[p.key(vaultLevel)]
	return a != nil && a.debt > Grace
}

// Refuses reports whether to turn away something new from p: since p must wait, or since its site is overdrawn.
func (l *Ledger) Refuses(now time.Duration, p Payer) bool {
	if l.exempts(&p) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(now)
	site := l.accounts[p.key(siteLevel)]
	if site == nil {
		return false
	}
	overdrawn := l.root.weight() > MaxDebt && site.weight() > MaxDebt/int64(len(l.root.members))
	// A handshake names no vault, so its debt may well be a neighbour's.
	return overdrawn || p.Way != Handshake && l.owes(&p)
}

func (a *account) weight() int64 { return a.debt + a.debtors*debtorWeight }

// Await resumes w once p need not wait, which may be at once. Somebody must call Settle meanwhile.
func (l *Ledger) Await(p Payer, w Waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.accounts[p.key(vaultLevel)]
	if a == nil {
		w.Resume()
		return
	}
	if a.waiters == nil {
		a.waiters = map[Waiter]struct{}{}
	}
	l.waiters -= len(a.waiters)
	a.waiters[w] = struct{}{}
	l.waiters += len(a.waiters)
}

// Cancel undoes Await. The debt stays.
func (l *Ledger) Cancel(p Payer, w Waiter) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if a := l.accounts[p.key(vaultLevel)]; a != nil {
		l.waiters -= len(a.waiters)
		delete(a.waiters, w)
		l.waiters += len(a.waiters)
	}
}

// Settle pays what is due, and reports whether anyone still waits.
func (l *Ledger) Settle(now time.Duration) (waiting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.settle(now)
	return l.waiters > 0
}

func (l *Ledger) settle(now time.Duration) {
	for l.root.debt > 0 && now-l.settled >= Tick {
		l.settled = min(now, l.settled+l.config.Burst) // A bucket holds no more.
		l.pay(&l.root, l.credit(l.all, l.config.Rate))
	}
	if l.root.debt == 0 {
		l.settled = max(l.settled, now)
	}
}

func (l *Ledger) credit(b bucket, rate int64) int64 {
	if rate == 0 {
		return math.MaxInt64
	}
	return max(int64((l.config.Burst.Seconds()-l.ahead(b))*float64(rate)), 0)
}

// ahead returns the seconds until a bucket is full again.
func (l *Ledger) ahead(b bucket) float64 { return max(float64(b)-l.settled.Seconds(), 0) }

func (l *Ledger) debit(b *bucket, rate, n int64) {
	if rate > 0 {
		*b = max(*b, bucket(l.settled.Seconds())) + bucket(n)/bucket(rate)
	}
}

// take takes up to n units from both rates, and returns how many that was.
func (l *Ledger) take(address datagram.Network, n int64) int64 {
	n = min(n, l.credit(l.all, l.config.Rate))
	if address != 0 {
		own := l.bucketOf(&l.addresses, uint64(address))
		ration := l.rationOf(address)
		n = min(n, l.credit(*own, l.config.AddressRate), l.leftOf(ration))
		if site, rate := l.siteRate(address); site != nil {
			n = min(n, l.credit(*site, rate))
			l.debit(site, rate, n)
		}
		l.debit(own, l.config.AddressRate, n)
		l.debit(ration, l.config.RationRate, n)
	}
	l.debit(&l.all, l.config.Rate, n)
	return n
}

func (l *Ledger) bucketOf(table *[]bucket, name uint64) *bucket {
	if *table == nil {
		*table = make([]bucket, 1<<addressBits)
	}
	return &(*table)[name*(l.config.Seed|1)>>(64-addressBits)]
}

// rationOf returns the bucket of an address's site, or nil if there are no rations.
func (l *Ledger) rationOf(address datagram.Network) *bucket {
	if l.config.RationRate == 0 {
		return nil
	}
	return l.bucketOf(&l.rations, uint64(SiteOf(address.Addr())))
}

func (l *Ledger) leftOf(ration *bucket) int64 {
	if ration == nil {
		return math.MaxInt64
	}
	return max(l.config.Ration-int64(l.ahead(*ration)*float64(l.config.RationRate)), 0)
}

// siteRate returns the bucket and rate of an address's IPv6 site, or nil if it has none.
func (l *Ledger) siteRate(address datagram.Network) (*bucket, int64) {
	if address == 0 || address.Addr().Is4() {
		return nil, 0
	}
	return l.bucketOf(&l.addresses, ^uint64(SiteOf(address.Addr()))), siteRates * l.config.AddressRate // ^ tells it from its first address
}

func (l *Ledger) borrow(p *Payer, n int64) {
	a, newDebtors := l.open(p, vaultLevel), int64(0)
	if a.debt == 0 {
		newDebtors = 1
	}
	for ; a != nil; a = a.parent {
		a.debt, a.debtors = a.debt+n, a.debtors+newDebtors
	}
}

// open returns p's account at a level, which it makes if need be.
func (l *Ledger) open(p *Payer, level uint8) *account {
	k := p.key(level)
	a := l.accounts[k]
	if a == nil {
		if a = (&account{key: k, parent: &l.root}); level > siteLevel {
			a.parent = l.open(p, level-1)
		}
		l.accounts[k], a.parent.members = a, append(a.parent.members, a)
	}
	return a
}

// pay pays up to offer of a's debt, and returns how much that was.
func (l *Ledger) pay(a *account, offer int64) (paid int64) {
	if site, rate := l.siteRate(a.network); site != nil && a.level == siteLevel {
		offer = min(offer, l.credit(*site, rate)) // which spares asking each of its addresses in vain
	}
	if a.level == addressLevel {
		offer = l.take(a.network, min(offer, a.debt))
	}
	if a.level == vaultLevel {
		paid = min(offer, a.debt)
	}
	// A member takes less than it is offered if that ends its debt, or its address has no rate left.
	for refused := 0; paid < offer && refused < len(a.members); {
		member, part := a.members[0], min(turn-a.given, offer-paid)
		n := l.pay(member, part)
		if paid, a.given, refused = paid+n, a.given+n, refused+1; n > 0 {
			refused = 0
		}
		switch {
		case member.debt == 0:
			a.members[0] = nil
			a.members, a.given = a.members[1:], 0
			l.close(member)
		case n < part || a.given == turn:
			a.members, a.given = append(a.members[1:], member), 0
		}
	}
	// Resuming before the debt is gone lets a sender keep its place in the turns.
	if a.debt -= paid; a.debt <= Grace {
		for w := range a.waiters {
			w.Resume()
		}
		l.waiters, a.waiters = l.waiters-len(a.waiters), nil
	}
	return paid
}

func (l *Ledger) close(a *account) {
	delete(l.accounts, a.key)
	for above := a.parent; a.level == vaultLevel && above != nil; above = above.parent {
		above.debtors--
	}
}
