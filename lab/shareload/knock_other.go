//go:build !linux

package shareload

import (
	"errors"
	"net/netip"
	"os"
)

func knock(netip.Addr, netip.AddrPort, []byte) (*os.File, error) { return nil, errors.ErrUnsupported }
