//go:build !linux

package storm

import (
	"errors"

	"keystead.example/keystead/lab/child"
)

var errLinux = errors.New("the storm needs Linux")

type cores struct{}

func (cores) Count() int                                         { return 0 }
func (cores) start(child.Role, any, int) (*child.Process, error) { return nil, errLinux }
func splitCores(int) (mailbox, devices cores, err error)         { return mailbox, devices, errLinux }
func uncache(string) error                                       { return errLinux }

func (c cores) split(int) (servers, devices cores, err error) { return c, c, nil }
