//go:build !linux

package servercmd

func loosenTimers() {}
