//go:build !linux && !darwin && !windows

package daemon

import "errors"

func peerProcess(uintptr) (int, error) { return 0, errors.ErrUnsupported }
