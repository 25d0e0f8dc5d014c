//go:build !unix

package child

import (
	"errors"
	"fmt"
)

// Freeze needs Unix signals.
func (p *Process) Freeze(bool) error {
	return fmt.Errorf("freezing a process: %w", errors.ErrUnsupported)
}
