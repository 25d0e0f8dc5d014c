package servercmd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/release"
	"keystead.example/keystead/internal/server/pool"
)

// A registration that fails is tried again, ever more slowly. One that succeeds is repeated when the keeper says, within the same bounds.
const leastJoinWait, mostJoinWait = time.Second, 10 * time.Minute

// Join is a server's wish to be in a pool.
type Join struct {
	Address string // URL#KEY, or empty
	Size    int
	Vouch   [64]byte
	Leave   bool

	asRelayToo bool
}

func (j *Join) addFlags(f *pflag.FlagSet) {
	// --join has a keeper list the server. It is off because it offers the server to strangers. See journal/the-keeper.md.
	f.StringVar(&j.Address, "join", "", "be listed in the pool at this `URL#KEY`; it implies --follow")
	f.IntVar(&j.Size, "size", 1, "with --join, take the load of `N` of the smallest machines")
	f.Func("vouch", "with --join and --operator, the `signature` that list vouch gives this server", func(text string) error {
		vouch, err := hex.DecodeString(text)
		if err != nil || len(vouch) != len(j.Vouch) {
			return errors.New("it must be 128 hexadecimal digits")
		}
		j.Vouch = [64]byte(vouch)
		return nil
	})
	// --leave spares vaults a dead server. Turn it on a week before the server stops for good. See journal/the-keeper.md.
	f.BoolVar(&j.Leave, "leave", false, "with --join, have vaults move off this server; keep it running for a week")
}

// join has the server register once it is ready, and until stop is called.
func (o *Options) join(ctx context.Context, key ed25519.PrivateKey) (stop func(), err error) {
	j := o.Join
	if j.Address == "" {
		if j.Leave || j.Size > 1 || j.Vouch != [64]byte{} {
			return nil, errors.New("--size, --vouch and --leave need --join")
		}
		return func() {}, nil
	}
	location, publisher, err := serverlist.ParseAddress(j.Address)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--join: %w", err)
	case publisher == wire.Key{}:
		return nil, errors.New("--join needs the whole address that the keeper prints, with the key after #")
	case o.Follow != "" && o.Follow != j.Address:
		return nil, errors.New("--join implies --follow, so they cannot name two lists")
	case o.Access.Tokens != "":
		return nil, errors.New("a pool's list is public, so --join cannot go with --token-file")
	case j.Size < 0 || j.Size > pool.MaxSize:
		return nil, fmt.Errorf("--size must be from 1 to %d", pool.MaxSize)
	}
	o.Follow = j.Address
	wish := pool.Registration{Pool: publisher, Roles: []wire.Role{o.Role}, Vouch: j.Vouch, Size: max(j.Size, 1), Release: release.Number, Leaving: j.Leave}
	if j.asRelayToo {
		wish.Roles = append(wish.Roles, wire.Relay)
	}
	ctx, cancel := context.WithCancel(ctx)
	var joining sync.WaitGroup
	ready := o.Ready
	o.Ready = func(s wire.Server) {
		wish.Key, wish.Operator, wish.Can = s.Key, s.Operator, o.listing(s).Can
		wish.Addrs = append([]string{s.Addr}, strings.Fields(s.Also)...)
		joining.Go(func() { o.keepJoined(ctx, location, wish, key) })
		if ready != nil {
			ready(s)
		}
	}
	return func() { cancel(); joining.Wait() }, nil
}

func (o *Options) keepJoined(ctx context.Context, location string, wish pool.Registration, key ed25519.PrivateKey) {
	for said, backoff := "", leastJoinWait; ; {
		standing, wait, err := o.registerAnywhere(ctx, location, wish, key)
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			if backoff = leastJoinWait; standing != said {
				o.Logger.Info("the pool lists this server", "standing", standing)
			}
		default:
			if standing, wait, backoff = err.Error(), backoff, min(2*backoff, mostJoinWait); standing != said {
				o.Logger.Warn("cannot register with the pool, and will try again", "error", err)
			}
		}
		said, wait = standing, min(max(wait, leastJoinWait), mostJoinWait)
		if !pause(ctx, wait-rand.N(wait/4)) {
			return
		}
	}
}

// registerAnywhere tries the address in the latest edition first, since a charter may have moved the list.
func (o *Options) registerAnywhere(ctx context.Context, given string, wish pool.Registration, key ed25519.PrivateKey) (standing string, again time.Duration, err error) {
	var moved error
	if list := o.list.List(); list != nil && list.URL != "" && list.URL != given {
		if standing, again, moved = o.register(ctx, list.URL, wish, key); moved == nil {
			return standing, again, nil
		}
	}
	if standing, again, err = o.register(ctx, given, wish, key); err != nil {
		err = errors.Join(moved, err)
	}
	return standing, again, err
}

func (o *Options) register(ctx context.Context, location string, wish pool.Registration, key ed25519.PrivateKey) (standing string, again time.Duration, err error) {
	if o.hasNoAddress() {
		seen, _, err := o.askKeeper(ctx, http.MethodGet, location, "address", nil)
		if err != nil {
			return "", 0, err
		}
		ip, err := netip.ParseAddr(seen)
		if err != nil {
			return "", 0, errors.New("what answers at the list's address is no keeper")
		}
		_, port, _ := net.SplitHostPort(wish.Addrs[0])
		wish.Addrs = []string{net.JoinHostPort(ip.String(), port)}
	}
	if wish.Time = time.Now(); o.Now != nil {
		wish.Time = o.Now()
	}
	standing, header, err := o.askKeeper(ctx, http.MethodPost, location, "join", wish.Sign(key))
	seconds, _ := strconv.ParseUint(header.Get("Retry-After"), 10, 16)
	return standing, time.Duration(seconds) * time.Second, err
}

// hasNoAddress reports whether the server's line has only a guess, which the address that the keeper sees is better than.
func (o *Options) hasNoAddress() bool {
	host, _, _ := net.SplitHostPort(o.Listen)
	return o.Advertise == "" && o.host == "" && !o.Certificate.Given() && (host == "" || net.ParseIP(host).IsUnspecified())
}

func (o *Options) askKeeper(ctx context.Context, method, location, query string, body []byte) (string, http.Header, error) {
	const maxAnswer = 2 << 10
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	u, _ := url.Parse(location) // It has passed as a list's address.
	u.RawQuery = query
	request, err := http.NewRequestWithContext(ctx, method, u.String(), bytes.NewReader(body))
	if err != nil {
		return "", nil, err
	}
	response, err := cmp.Or[http.RoundTripper](o.Web, transport.Dialer{}.HTTPS()).RoundTrip(request)
	if err != nil {
		return "", nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	text := strings.TrimSpace(string(answer))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the keeper answers %d: %s", response.StatusCode, text)
	}
	return text, response.Header, err
}
