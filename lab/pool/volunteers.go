package pool

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/child"
)

var roles = []wire.Role{wire.Relay, wire.Mailbox}

// volunteers starts and stops the programs. After the charter, none of it tells the keeper anything. It runs on one goroutine.
type volunteers struct {
	*run
	random    *rand.Rand
	address   string // URL#KEY
	keeper    *child.Process
	listen    string // the keeper's
	operators []ed25519.PrivateKey
	servers   []*volunteer
	// keeperUp is for how long the keeper has run, which is the time that counts against it.
	keeperUp time.Duration
}

type volunteer struct {
	program
	process *child.Process // nil once it is dead
	trouble *trouble       // nil while it is in service and nothing is wrong
	hasLied bool
}

func (s *volunteer) key() wire.Key  { return wire.Key(s.Key[ed25519.SeedSize:]) }
func (s *volunteer) String() string { return filepath.Base(s.Dir) }

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // It never fails.
	return key
}

// ownAddress is one on loopback that no other program is likely to have, so that a port stays free while its server is down.
func ownAddress() string {
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}

func (v *volunteers) startKeeper() (err error) {
	if v.listen == "" {
		v.listen = ownAddress()
	}
	p := program{Dir: filepath.Join(v.Dir, "keeper"), Listen: v.listen, ProbeEvery: v.ProbeEvery}
	process, address, err := p.start(v.calendar.days.Load())
	if err != nil {
		return err
	}
	if v.address != "" && address != v.address {
		v.violated("the keeper has come back as %s", address)
	}
	u, err := url.Parse(address)
	if v.keeper, v.address = process, address; err == nil {
		v.listen = u.Host
	}
	return err
}

// signCharter does what `list charter --operator` would.
func (v *volunteers) signCharter() error {
	path := filepath.Join(v.Dir, "keeper", "charter.json")
	publisher, err := server.ReadKey(filepath.Join(v.Dir, "keeper", "publisher.key"))
	if err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	list, err := serverlist.Parse(text)
	if err != nil {
		return err
	}
	named := map[string]serverlist.Operator{}
	for i := range v.Operators {
		v.operators = append(v.operators, newKey())
		named[operatorName(i)] = serverlist.Operator{Key: wire.Key(v.operators[i][ed25519.SeedSize:])}
	}
	list.SignCharter(publisher, list.Charter.Keeper, named, true)
	return errors.Join(os.WriteFile(path+".new", list.Marshal(), 0o600), os.Rename(path+".new", path))
}

func operatorName(i int) string { return fmt.Sprint("operator", i) }

// found starts the first servers, and lets them pass their probation.
func (v *volunteers) found(ctx context.Context) error {
	if err := v.signCharter(); err != nil {
		return err
	}
	for _, role := range roles {
		for range v.count(role) {
			if _, err := v.recruit(role); err != nil {
				return err
			}
		}
	}
	unlisted := func(s *volunteer) bool {
		return !v.editions.inService(s.Role, s.key()) || v.editions.latest().Vouched(s.Role, s.key()) != (s.Operator != "")
	}
	if !await(ctx, v.patience(), func() bool { return !slices.ContainsFunc(v.servers, unlisted) }) {
		return errors.New("the keeper has not listed all of the first servers")
	}
	young := v.editions.latest()
	v.advance(7)
	if !await(ctx, v.patience(), func() bool { return v.editions.latest() != young }) {
		return errors.New("the first servers' probation does not end")
	}
	return nil
}

func (v *volunteers) count(role wire.Role) int {
	if role == wire.Relay {
		return v.Relays
	}
	return v.Mailboxes
}

func (v *volunteers) recruit(role wire.Role) (*volunteer, error) {
	n := len(v.servers)
	s := &volunteer{program: program{
		Role: role, Dir: filepath.Join(v.Dir, fmt.Sprint(role, n)), Listen: ownAddress(), Key: newKey(),
		Join: servercmd.Join{Address: v.address, Size: 1 << v.random.IntN(3)},
	}}
	if i := n % v.Operators; v.random.Float64() >= v.Strangers {
		s.Operator, s.Join.Vouch = operatorName(i), serverlist.Vouch(v.operators[i], s.key())
	}
	v.servers = append(v.servers, s)
	return s, v.restart(s, "")
}

func (v *volunteers) restart(s *volunteer, f fault) (err error) {
	s.kill()
	s.Fault = f
	s.process, s.Listen, err = s.start(v.calendar.days.Load())
	return err
}

func (s *volunteer) kill() {
	if s.process != nil {
		s.process.Kill()
		s.process = nil
	}
}

func (v *volunteers) killKeeper() {
	if v.keeper != nil {
		v.keeper.Kill()
		v.keeper = nil
	}
}

// advance steps every clock on.
func (v *volunteers) advance(days int64) {
	today := v.calendar.days.Add(days)
	if v.keeper != nil && v.keeper.Send(today) != nil {
		v.violated("the keeper has ended: %v", v.keeper.Wait())
	}
	for _, s := range v.servers {
		if s.process != nil && s.process.Send(today) != nil {
			v.violated("%s has ended: %v", s, s.process.Wait())
		}
	}
}

func (v *volunteers) close() {
	v.killKeeper()
	for _, s := range v.servers {
		s.kill()
	}
}
