// Package natlab tests the real programs on hard networks: NATs, firewalls and
// proxies, built from Linux network namespaces and nftables. It holds only
// tests. They need root and skip without it, unless KEYSTEAD_NATLAB=require.
package natlab
