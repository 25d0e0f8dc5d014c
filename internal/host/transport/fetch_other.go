//go:build !js

package transport

import (
	"context"
	"errors"
)

// BrowserGet is for where HasSockets is false.
func BrowserGet(context.Context, string, int) ([]byte, error) { return nil, errors.ErrUnsupported }
