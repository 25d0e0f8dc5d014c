package page

import (
	"context"
	"fmt"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// askers are the other programs of a computer that use the vault, or ask to.
type askers struct {
	Requests any `json:"requests"`
	Browsers any `json:"browsers"`
	// BrowsersFault says why those cannot be listed. That must not hide an alarm.
	BrowsersFault string `json:"browsers_fault"`
}

// askedHost is a Host that other programs can reach. One in a browser is not.
type askedHost interface {
	askers(ctx context.Context, vault string) (askers, error)
	decide(ctx context.Context, in decision, allow bool) error
	revokeBrowser(name string) error
}

var errNoAskers = fmt.Errorf("that program: %w", keystead.ErrNotFound)

// decision names a request, and the record that is to serve it if it has options.
type decision struct {
	ID   string `json:"id"`
	Path string `json:"path"`
}

func (c *call) askers(vault string) (askers, error) {
	if host, ok := c.client.(askedHost); ok {
		return host.askers(c.ctx, vault)
	}
	return askers{}, nil
}

func decide(allow bool) func(*call, decision) (ops.None, error) {
	return func(c *call, in decision) (ops.None, error) {
		if host, ok := c.client.(askedHost); ok {
			return ops.None{}, host.decide(c.ctx, in, allow)
		}
		return ops.None{}, errNoAskers
	}
}

func (c *call) revokeBrowser(name string) (ops.None, error) {
	if host, ok := c.client.(askedHost); ok {
		return ops.None{}, host.revokeBrowser(name)
	}
	return ops.None{}, errNoAskers
}
