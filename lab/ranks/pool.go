package ranks

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// Shape describes a pool. Sizes are 1, 2, 4 or 10, by lot, and each stranger has a network of its own.
type Shape struct {
	Role                          Role
	Vouched, Operators, Strangers int
}

// Pool is the servers of one role, as they come and go.
type Pool struct {
	Shape
	Servers []Server
	lot     *rand.Rand
	made    int
}

const (
	unit = 16 // the weight of the smallest machine
	// ofAge is the day from which a server has its whole weight.
	ofAge = 7
)

// NewPool returns a pool whose servers are all of age, and each leave with a chance of a tenth a day.
func NewPool(shape Shape, seed uint64) *Pool {
	p := &Pool{Shape: shape, lot: rand.New(rand.NewPCG(seed, 0))}
	for i := range shape.Strangers + shape.Vouched {
		p.Join(i >= shape.Strangers)
	}
	return p
}

// Join adds a server of age, and returns it.
func (p *Pool) Join(vouched bool) *Server {
	p.made++
	s := Server{Vouched: vouched, Operator: 1000 + p.made, Network: p.made, age: ofAge, leaves: 100, lane: p.Role.Usual - 1}
	s.size = unit * []uint64{1, 2, 4, 10}[p.lot.IntN(4)]
	s.Weight = s.size
	for at := 0; at < len(s.Key); at += 8 {
		binary.BigEndian.PutUint64(s.Key[at:], p.lot.Uint64())
	}
	if vouched {
		s.Operator = 1 + p.made%p.Operators
		s.lane = p.laneFor(s.Operator)
	}
	p.Servers = append(p.Servers, s)
	return &p.Servers[len(p.Servers)-1]
}

// laneFor returns an operator's lane, which for a new one is the lightest.
func (p *Pool) laneFor(operator int) int {
	weights := make([]uint64, p.Role.Usual)
	for _, s := range p.Servers {
		if s.Operator == operator {
			return s.lane
		}
		weights[s.lane] += s.Weight
	}
	return slices.Index(weights, slices.Min(weights))
}

// MakeAnchors makes anchors of the first vouched servers, so many in each group, which leave by so many thousandths a day.
func (p *Pool) MakeAnchors(each, leaves int) {
	for i := range 3 * each {
		s := &p.Servers[p.Strangers+i]
		s.Anchor, s.leaves = 1+i%3, leaves
	}
}

// Capture adds unvouched servers of one owner. Each has a name of its own, and they share some networks.
func (p *Pool) Capture(servers, networks int, weight uint64) {
	for i := range servers {
		s := p.Join(false)
		s.Network, s.Weight, s.hostile = 1<<20+i%networks, weight, true
	}
}

// CapNetworks is the keeper's part. It lists only so many strangers of one network, which together weigh at most a fiftieth of what is vouched for.
func (p *Pool) CapNetworks(servers int) {
	listed := map[int]int{}
	p.Servers = slices.DeleteFunc(slices.Clone(p.Servers), func(s Server) bool {
		listed[s.Network]++
		return !s.Vouched && listed[s.Network] > servers
	})
	var vouched uint64
	networks := map[int]uint64{}
	for _, s := range p.Servers {
		if s.Vouched {
			vouched += s.Weight
		} else {
			networks[s.Network] += s.Weight
		}
	}
	for i, s := range p.Servers {
		if most := vouched / 50; !s.Vouched && networks[s.Network] > most {
			p.Servers[i].Weight = max(1, s.Weight*most/networks[s.Network])
		}
	}
}

// Churn says how newcomers behave, and how they are weighed.
type Churn struct {
	// Ramp starts one at an eighth of its weight, which doubles after 1, 3 and 7 days.
	Ramp bool
	// Mixed makes one in eleven stay a hundred days on average, and the others one. About a tenth of the pool still leaves daily.
	Mixed bool
}

// Day replaces the servers that leave. It makes no new anchors.
func (p *Pool) Day(c Churn) {
	var gone []Server
	p.Servers = slices.DeleteFunc(slices.Clone(p.Servers), func(s Server) bool {
		leaves := p.lot.IntN(1000) < s.leaves
		if leaves {
			gone = append(gone, s)
		}
		return leaves
	})
	for i := range p.Servers {
		p.Servers[i].age++
	}
	for _, old := range gone {
		s := p.Join(old.Vouched)
		if s.age = 0; c.Mixed {
			if s.leaves = 1000; p.lot.IntN(11) == 0 {
				s.leaves = 10
			}
		}
	}
	for i := range p.Servers {
		if s := &p.Servers[i]; c.Ramp {
			s.Weight = s.size >> [ofAge + 1]int{3, 2, 2, 1, 1, 1, 1, 0}[min(s.age, ofAge)]
		}
	}
}

// Sample returns the model's nth vault. Its draws come from a seeded generator, which is far quicker than a keyed hash.
func Sample(n int) Vault {
	salt := rand.NewPCG(uint64(n), 0x9e3779b97f4a7c15).Uint64()
	return func(key *[32]byte) uint64 {
		var g rand.PCG
		g.Seed(binary.BigEndian.Uint64(key[:])^salt, binary.BigEndian.Uint64(key[8:])^salt)
		return g.Uint64()
	}
}
