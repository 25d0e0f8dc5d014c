package webpush

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"keystead.example/keystead/internal/host/transport"
)

const (
	// timeToLive is how long a service keeps a message for a phone that is off. It polls after that anyway.
	timeToLive = 24 * time.Hour
	// keepConnection spares a burst of edits its handshakes, and then lets the radio rest.
	keepConnection = 30 * time.Second
	// nextAddress is how long a connection is waited for before another address is tried beside it.
	nextAddress = 250 * time.Millisecond
	maxAnswer   = 16 << 10
)

// DialFunc opens a TCP connection to a host:port.
type DialFunc func(ctx context.Context, addr string) (net.Conn, error)

// Client posts messages to push services.
type Client struct {
	// MayLookUp, if set, says whether the name in a host:port may be looked up here. If not, nothing shows that it is public,
	// so it is refused unless it is among the private services.
	MayLookUp func(target string) bool

	dial            DialFunc
	allowed         []string
	public, private *http.Transport

	// Tests replace these.
	lookUp      func(ctx context.Context, host string) ([]netip.Addr, error)
	ownNetworks func() []netip.Prefix
}

// NewClient returns a client that reaches public services over https, and no others but those in
// private. These are this device's own choice, each as ParseService takes it.
func NewClient(dial DialFunc, private []string) (*Client, error) {
	c := &Client{dial: dial, ownNetworks: ownNetworks}
	for _, text := range private {
		service, err := ParseService(text)
		if err != nil {
			return nil, err
		}
		c.allowed = append(c.allowed, service)
	}
	if transport.HasSockets {
		c.lookUp = func(ctx context.Context, host string) ([]netip.Addr, error) {
			return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		}
		c.public, c.private = newTransport(c.dialPublic), newTransport(dial)
	}
	return c, nil
}

// newTransport is used without an http.Client, which would follow redirects.
func newTransport(dial DialFunc) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, Timeout) // The request's own deadline does not reach a dial.
			defer cancel()
			return dial(ctx, addr)
		},
		ForceAttemptHTTP2: true, DisableCompression: true,
		// A request that times out leaves its HTTP/2 connection in use, so only a ping ends a dead one.
		HTTP2:           &http.HTTP2Config{SendPingTimeout: Timeout / 2, PingTimeout: Timeout / 2},
		IdleConnTimeout: keepConnection, TLSHandshakeTimeout: Timeout, MaxResponseHeaderBytes: maxAnswer,
	}
}

// Allows reports whether a subscription is at one of the private services.
func (c *Client) Allows(s *Subscription) bool { return slices.Contains(c.allowed, s.Service()) }

// Close closes the connections that are not in use.
func (c *Client) Close() {
	if transport.HasSockets {
		c.public.CloseIdleConnections()
		c.private.CloseIdleConnections()
	}
}

var errUnchecked = errors.New("checking that the push service is public would go round the proxy, and this device has not been told to allow it")

// dialPublic returns the first connection to any address of a public host.
func (c *Client) dialPublic(ctx context.Context, target string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	host, port, err := net.SplitHostPort(target)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err != nil && c.MayLookUp != nil && !c.MayLookUp(target) {
		return nil, errUnchecked
	}
	addrs, err := c.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	conns, failures := make(chan net.Conn), make(chan error, len(addrs))
	for i, addr := range addrs {
		start := time.AfterFunc(time.Duration(i)*nextAddress, func() {
			conn, err := c.dial(ctx, net.JoinHostPort(addr.Unmap().String(), port))
			if err != nil {
				failures <- err
				return
			}
			select {
			case conns <- conn:
			case <-ctx.Done():
				failures <- errors.Join(ctx.Err(), conn.Close())
			}
		})
		defer start.Stop()
	}
	err = errors.New("the name has no address")
	for range addrs {
		select {
		case conn := <-conns:
			return conn, nil
		case err = <-failures:
		}
	}
	return nil, err
}

// Timeout bounds one request.
const Timeout = 20 * time.Second

// Verdict is what a sender should make of an answer.
type Verdict uint8

// The verdicts.
const (
	Accepted Verdict = iota
	// Failed may pass: the network, an overloaded service, or a rate limit.
	Failed
	// TooLarge asks for a smaller body.
	TooLarge
	// Refused will not pass soon: the request is unwelcome, or the endpoint is one that may not be contacted.
	Refused
	// Gone says that the subscription has expired.
	Gone
)

// Result is the outcome of one request.
type Result struct {
	Verdict Verdict
	// RetryAfter is how long the service asks to be left alone, or zero.
	RetryAfter time.Duration
	// Err is set unless the message was accepted. It holds neither the endpoint nor the service's own words.
	Err error
}

// Post sends a body from Encrypt. A service that still holds an earlier message with the same topic
// replaces it. A topic is at most 32 characters of base64url.
func (c *Client) Post(ctx context.Context, to *Subscription, topic string, body []byte) Result {
	if !transport.HasSockets {
		return Result{Verdict: Refused, Err: transport.ErrNoSockets}
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	request, err := newRequest(ctx, to, topic, body)
	if err != nil {
		return Result{Verdict: Refused, Err: err}
	}
	via := c.public
	if c.Allows(to) {
		via = c.private
	} else if request.URL.Scheme != "https" {
		return Result{Verdict: Refused, Err: fmt.Errorf("%w (it has no https)", ErrNotPublic)}
	}
	answer, err := via.RoundTrip(request)
	if errors.Is(err, ErrNotPublic) || errors.Is(err, errUnchecked) {
		return Result{Verdict: Refused, Err: err}
	} else if err != nil {
		return Result{Verdict: Failed, Err: fmt.Errorf("the push service cannot be reached: %.200q", err.Error())}
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, maxAnswer) // Only then is the connection used again.
	return judge(answer)
}

func newRequest(ctx context.Context, to *Subscription, topic string, body []byte) (*http.Request, error) {
	if err := to.Validate(); err != nil {
		return nil, err
	}
	authorization, err := to.authorization(time.Now())
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.Endpoint, bytes.NewReader(body))
	if err != nil {
		return nil, errEndpoint
	}
	request.Header = http.Header{
		"Authorization": {authorization}, "Content-Encoding": {"aes128gcm"}, "Content-Type": {"application/octet-stream"},
		"Ttl": {strconv.Itoa(int(timeToLive.Seconds()))}, "Topic": {topic}, "User-Agent": nil,
		"Urgency": {"high"}, // Anything less waits while a phone dozes.
	}
	return request, nil
}

func judge(answer *http.Response) Result {
	code := answer.StatusCode
	r := Result{RetryAfter: retryAfter(answer.Header), Err: fmt.Errorf("the push service answered %d %s", code, http.StatusText(code))}
	switch {
	case code/100 == 2: // The RFC says 201, and ntfy says 200.
		return Result{Verdict: Accepted}
	case code == http.StatusNotFound || code == http.StatusGone:
		r.Verdict, r.Err = Gone, fmt.Errorf("%w: the subscription has expired", r.Err)
	case code == http.StatusRequestEntityTooLarge:
		r.Verdict = TooLarge
	case code == http.StatusTooManyRequests || code == http.StatusRequestTimeout || code/100 == 5:
		r.Verdict = Failed
	default:
		r.Verdict = Refused
	}
	return r
}

// retryAfter reads a number of seconds or a date. A date is compared with the service's own clock.
func retryAfter(h http.Header) time.Duration {
	if seconds, err := strconv.ParseUint(h.Get("Retry-After"), 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second
	}
	then, err := http.ParseTime(h.Get("Retry-After"))
	if err != nil {
		return 0
	}
	now, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(then.Sub(now), 0)
}
