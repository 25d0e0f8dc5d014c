package rig

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
)

// OwnAddress returns one on loopback that stays free while its user is down, as a port that the system has picked does not.
// The port lies below those and a cluster's, and above the servers' defaults. Only Linux has more than one such host.
func OwnAddress() netip.AddrPort {
	host := [4]byte{127, 0, 0, 1}
	if runtime.GOOS == "linux" {
		host = [4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), byte(1 + rand.N(254))}
	}
	return netip.AddrPortFrom(netip.AddrFrom4(host), uint16(7500+rand.N(400)))
}

// PlaceCluster gives the servers of a cluster that has yet to run in dir addresses of their own.
// A port that a cluster picks can go to another test's cluster while it is stopped.
func PlaceCluster(dir string, relays, mailboxes int) error {
	if runtime.GOOS != "linux" {
		return nil
	}
	next := OwnAddress()
	for role, n := range map[string]int{"relay": relays, "mailbox": mailboxes} {
		for i := range n {
			file := filepath.Join(dir, role+"-"+strconv.Itoa(i+1), "addr")
			if _, err := os.Stat(file); err == nil {
				continue
			}
			if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
				return err
			}
			if err := os.WriteFile(file, fmt.Appendln(nil, next), 0o600); err != nil {
				return err
			}
			next = netip.AddrPortFrom(next.Addr(), next.Port()+1)
		}
	}
	return nil
}
