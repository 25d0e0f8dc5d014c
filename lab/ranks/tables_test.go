package ranks

import (
	"flag"
	"fmt"
	"slices"
	"testing"
)

var tables = flag.Bool("tables", false, "print the journal's tables, which takes minutes")

var (
	mixed      = Shape{Mailbox, 28, 10, 12}
	volunteers = Shape{Mailbox, 10, 5, 30}
	relays     = Shape{Relay, 180, 20, 120}
)

// company has thirty large machines of one operator, and ten small ones of strangers.
func company(seats int) []Server {
	pool := NewPool(Shape{Mailbox, 30, 1, 10}, 1).Servers
	for i := range pool {
		if pool[i].Weight, pool[i].Seats = unit, seats; pool[i].Vouched {
			pool[i].Weight = 4 * unit
		}
	}
	return pool
}

func TestTables(t *testing.T) {
	if !*tables {
		t.Skip("needs -tables")
	}
	for _, table := range []struct {
		name  string
		print func()
	}{
		{"load", printLoad}, {"pools", printPools}, {"moves", printMoves}, {"capture", printCapture}, {"conflicts", printConflicts},
		{"overlap", printOverlap}, {"absence", printAbsence}, {"age", printAge}, {"size", printSizes}, {"relays", printRelays},
	} {
		t.Run(table.name, func(*testing.T) { table.print() })
	}
}

// loadRange is the worst of several pools of one shape.
func loadRange(shape Shape, c Candidate, seeds uint64, vaults int) string {
	least, most := 1.0, 1.0
	for seed := range seeds {
		pool := NewPool(shape, seed).Servers
		l, m := Load(pool, c(pool, shape.Role), shape.Role, vaults)
		least, most = min(least, l), max(most, m)
	}
	return fmt.Sprintf("%.2f-%.2f", least, most)
}

func printLoad() {
	fmt.Println("rank | mixed | volunteers | % with an operator twice among the usual three")
	for _, c := range Candidates {
		pool := NewPool(mixed, 0).Servers
		twice := Fraction(c.Make(pool, Mailbox), 3, 10000, func(s []int) bool {
			a, b, c := pool[s[0]].Operator, pool[s[1]].Operator, pool[s[2]].Operator
			return a == b || a == c || b == c
		})
		fmt.Printf("%s | %s | %s | %.1f\n", c.Name, loadRange(mixed, c.Make, 5, 50000), loadRange(volunteers, c.Make, 5, 50000), 100*twice)
	}
}

// printPools tries the two closest candidates on pools that played no part in choosing.
func printPools() {
	for _, c := range []Named{{"logarithm", Logarithm}, {"chosen", Chosen}} {
		under, over, lowest, highest := 0, 0, 1.0, 1.0
		for seed := range uint64(100) {
			pool := NewPool(mixed, 1000+seed).Servers
			least, most := Load(pool, c.Make(pool, Mailbox), Mailbox, 50000)
			if lowest = min(lowest, least); least < 0.75 {
				under++
			}
			if highest = max(highest, most); most > 1.25 {
				over++
			}
		}
		fmt.Printf("%s | of 100 pools, %d under and %d over | %.2f-%.2f\n", c.Name, under, over, lowest, highest)
	}
}

func printRelays() {
	for _, vouched := range []int{240, 180, 150, 90, 30} {
		fmt.Printf("%d of 300 relays vouched | %s\n", vouched, loadRange(Shape{Relay, vouched, 20, 300 - vouched}, Chosen, 1, 600000))
	}
}

var changes = []func(*Pool){
	func(p *Pool) { p.Servers = p.Servers[:len(p.Servers)-1] },
	func(p *Pool) { p.Join(false) },
	func(p *Pool) { p.Join(true) },
	func(p *Pool) { p.Servers[len(p.Servers)-1].Weight *= 2 },
	func(p *Pool) { p.Day(Churn{Ramp: true}) },
	func(p *Pool) { p.Servers[len(p.Servers)-1].Key[0]++ },
}

func worstMoves(shape Shape, c Candidate, seeds uint64, vaults int) (worst []float64) {
	for _, change := range changes {
		most := 0.0
		for seed := range seeds {
			p := NewPool(shape, seed)
			before := slices.Clone(p.Servers)
			change(p)
			if moved, must := Moves(before, p.Servers, c, shape.Role, vaults); must > 0 {
				most = max(most, moved/must)
			}
		}
		worst = append(worst, most)
	}
	return worst
}

func printMoves() {
	fmt.Println("rank | one leaves, a stranger joins, a vouched one joins, a weight doubles, a day, one is replaced by its like")
	for _, c := range Candidates {
		fmt.Printf("%s | %.2f\n", c.Name, worstMoves(mixed, c.Make, 5, 10000))
	}
	fmt.Printf("chosen, volunteers | %.2f\n", worstMoves(volunteers, Chosen, 5, 10000))
	fmt.Printf("chosen, relays | %.2f\n", worstMoves(relays, Chosen, 2, 40000))
}

func printCapture() {
	fmt.Println("rank | % with three of six, all three usual, both relays: ten names; ten that claim 100 times the size; 200 in 200 networks")
	for _, c := range Candidates {
		fmt.Print(c.Name)
		for _, a := range [][3]int{{10, 1, 4}, {10, 1, 400}, {200, 200, 10}} {
			share := func(shape Shape, depth, least int) float64 {
				p := NewPool(shape, 0)
				p.Capture(a[0], a[1], uint64(a[2])*unit)
				return 100 * Fraction(c.Make(p.Servers, shape.Role), depth, 5000, func(s []int) bool { return Hostile(p.Servers, s) >= least })
			}
			fmt.Printf(" | %.1f, %.1f, %.1f", share(mixed, 6, 3), share(mixed, 3, 3), share(relays, 2, 2))
		}
		fmt.Println()
	}
	fmt.Println("networks of 200 huge servers | % of vaults with one, and two, among the usual three | with a cap on weight | and on their number")
	for _, networks := range []int{1, 10, 200} {
		p := NewPool(mixed, 0)
		p.Capture(200, networks, 400*unit)
		share := func(least int) float64 {
			return 100 * Fraction(Chosen(p.Servers, Mailbox), 3, 10000, func(s []int) bool { return Hostile(p.Servers, s) >= least })
		}
		fmt.Printf("%d | %.1f, %.1f", networks, share(1), share(2))
		uncapped := p.Servers
		for _, servers := range []int{200, 8} {
			p.Servers = uncapped
			p.CapNetworks(servers)
			fmt.Printf(" | %.1f, %.1f", share(1), share(2))
		}
		fmt.Println()
	}
}

func printConflicts() {
	for _, vouched := range []int{32, 24, 20, 16, 10, 6} {
		fmt.Printf("%d of 40 mailboxes vouched | %s\n", vouched, loadRange(Shape{Mailbox, vouched, min(vouched, 10), 40 - vouched}, Chosen, 5, 50000))
	}
	for _, percent := range []uint64{10, 20, 25, 33, 50, 67} {
		fmt.Printf("one operator has %d%%", percent)
		for seats := 1; seats <= 2; seats++ {
			pool := NewPool(Shape{Mailbox, 40, 40, 0}, 0).Servers
			for i := range pool {
				if pool[i].Weight = 100 - percent; i < 20 {
					pool[i].Operator, pool[i].Weight, pool[i].Seats = 99, percent, seats
				}
			}
			least, most := Load(pool, Chosen(pool, Mailbox), Mailbox, 100000)
			fmt.Printf(" | %d seats %.2f-%.2f", seats, least, most)
		}
		fmt.Println()
	}
	for _, c := range []Named{{"today", Today}, {"chosen", Chosen}} {
		_, most := Load(company(2), c.Make(company(2), Mailbox), Mailbox, 50000)
		fmt.Printf("company, %s | %.1f\n", c.Name, most)
	}
	for each := 1; each <= 4; each++ {
		var within, beside float64
		for seed := range uint64(5) {
			p := NewPool(mixed, seed)
			p.MakeAnchors(each, 0)
			for i := range p.Servers {
				if p.Servers[i].Anchor != 0 {
					p.Servers[i].Weight = 10 * unit // the largest size, which favours standing in
				}
			}
			within, beside = max(within, LoadInOutage(p.Servers, true, 20000)), max(beside, LoadInOutage(p.Servers, false, 20000))
		}
		p, distinct := NewPool(mixed, 0), 0
		p.MakeAnchors(each, 0)
		rank := Chosen(p.Servers, Mailbox)
		for n := range 10000 {
			distinct += 9 - common(p.Servers, rank(Sample(n), 6), p.Servers, Anchors(p.Servers, Sample(n)))
		}
		fmt.Printf("%d anchors, a third dead | within six %.2f | beside %.2f | %.1f mailboxes\n", 3*each, within, beside, float64(distinct)/10000)
	}
}

// apart calls visit for some vaults in each of many pools, with the editions from before and after some days.
func apart(days, anchorsLeave int, pools uint64, visit func(before, after []Server, v Vault)) (visits float64) {
	const vaults = 20
	for seed := range pools {
		p := NewPool(mixed, seed)
		p.MakeAnchors(2, anchorsLeave)
		before := p.Servers
		for range days {
			p.Day(Churn{Ramp: true})
		}
		for n := range vaults {
			visit(before, p.Servers, Sample(int(seed)*vaults+n))
		}
	}
	return float64(pools * vaults)
}

func printOverlap() {
	fmt.Println("days apart | % that can miss: 4 and 3 of six | with two anchors among the six | 2 and 2 of three anchors")
	for _, days := range []int{1, 7, 30, 90} {
		var missed [3]float64
		n := apart(days, 0, 500, func(before, after []Server, v Vault) {
			plain := func(pool []Server) []int { return Chosen(pool, Mailbox)(v, 6) }
			anchored := func(pool []Server) []int {
				two := Anchors(pool, v)[:2]
				return slices.Concat(two, slices.DeleteFunc(plain(pool), func(i int) bool { return slices.Contains(two, i) }))[:6]
			}
			anchors := func(pool []Server) []int { return Anchors(pool, v) }
			for i, set := range []func([]Server) []int{plain, anchored, anchors} {
				if []Quorum{{6, 4, 3}, {6, 4, 3}, {3, 2, 2}}[i].CanMiss(common(before, set(before), after, set(after))) {
					missed[i] += 100
				}
			}
		})
		fmt.Printf("%d | %.1f | %.1f | %.1f\n", days, missed[0]/n, missed[1]/n, missed[2]/n)
	}
	for _, e := range []Eras{{true, true, true}, {false, true, true}, {true, false, true}, {true, true, false}} {
		pairs, missed := e.Run(1, 2000000)
		fmt.Printf("%+v | %d of %d\n", e, missed, pairs)
	}
}

func printAbsence() {
	fmt.Println("days, anchors' daily loss in thousandths | % with none left of: the six, the twelve, three anchors, all six anchors | with under two anchors")
	for _, leave := range []int{1, 100} {
		for _, days := range []int{7, 30, 90} {
			var none [5]float64
			n := apart(days, leave, 500, func(before, after []Server, v Vault) {
				var alive, everyAnchor []int
				for i := range after {
					if alive = append(alive, i); before[i].Anchor != 0 {
						everyAnchor = append(everyAnchor, i)
					}
				}
				var others []Server
				for _, s := range before {
					if s.Anchor == 0 {
						others = append(others, s)
					}
				}
				twelve, anchors := Chosen(others, Mailbox)(v, 12), common(before, Anchors(before, v), after, alive)
				for i, lost := range []bool{
					common(others, twelve[:6], after, alive) == 0, common(others, twelve, after, alive) == 0,
					anchors == 0, common(before, everyAnchor, after, alive) == 0, anchors < 2,
				} {
					if lost {
						none[i] += 100
					}
				}
			})
			fmt.Printf("%d, %d | %.2f | %.2f | %.2f | %.2f | %.2f\n", days, leave, none[0]/n, none[1]/n, none[2]/n, none[3]/n, none[4]/n)
		}
	}
}

func printAge() {
	fmt.Println("churn | % of servers that leave in a day | % of usual seats that they held | % of seats that move")
	for _, c := range []Churn{{}, {Ramp: true}, {Mixed: true}, {Mixed: true, Ramp: true}} {
		const pools, days, vaults = 20, 30, 200
		var left, lost, moved float64
		for seed := range uint64(pools) {
			p := NewPool(mixed, seed)
			for range 200 {
				p.Day(c)
			}
			for range days {
				before := p.Servers
				p.Day(c)
				for i, load := range loads(len(before), Chosen(before, Mailbox), 3, 0, vaults) {
					if !slices.ContainsFunc(p.Servers, func(s Server) bool { return s.Key == before[i].Key }) {
						left, lost = left+1/float64(len(before)), lost+load
					}
				}
				m, _ := Moves(before, p.Servers, Chosen, Mailbox, vaults)
				moved += m
			}
		}
		fmt.Printf("%+v | %.1f | %.1f | %.1f\n", c, 100*left/pools/days, 100*lost/pools/days, 100*moved/pools/days)
	}
}
