// Package daemon lets many commands share one vault, which only one process can
// have open.
//
// Whichever process has the vault open is its host, and answers requests on a
// control socket in the vault's folder. A daemon is a host that stays. With no
// daemon, a command becomes the host for as long as it runs and sends its
// requests to itself through a pipe, so each operation (see package ops) is written once
// and takes the same path either way.
package daemon
