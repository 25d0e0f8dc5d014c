//go:build !linux && !darwin && !freebsd && !windows

package store

func diskSpace(string) Space { return Space{} }
