package mobile_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"

	"keystead.example/keystead/keysteadtest"
	"keystead.example/keystead/mobile"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// The servers have names that only the proxy knows, as with Tor, so a sync that succeeds has gone through it.
func ExampleVault_SetProxy() {
	servers, err := keysteadtest.Start()
	check(err)
	defer func() { check(servers.Close()) }()
	list := bytes.ReplaceAll(servers.List, []byte(servers.Relay), []byte("relay.invalid:443"))
	list = bytes.ReplaceAll(list, []byte(servers.Mailbox), []byte("mailbox.invalid:443"))
	hosts := map[string]string{"relay.invalid": servers.Relay, "mailbox.invalid": servers.Mailbox}
	working, refusing := socksProxy(hosts), socksProxy(nil)
	defer working.Close()
	defer refusing.Close()
	root, err := os.MkdirTemp("", "keystead")
	check(err)
	defer func() { check(os.RemoveAll(root)) }()

	options := mobile.NewOptions(filepath.Join(root, "vault"), filepath.Join(root, "state"))
	options.NoDiscovery, options.NoPunching = true, true
	options.Proxy = "socks5://" + refusing.Addr().String()
	created, err := mobile.Create(options, "phone", []byte("a long passphrase"), list)
	check(err)
	vault := created.Vault
	defer vault.Close()
	fmt.Println(mobile.ErrorCode(vault.Sync(mobile.NewTask(1000))))

	check(vault.SetProxy("socks5://" + working.Addr().String()))
	fmt.Println(vault.Sync(mobile.NewTask(60_000)))
	// Output:
	// unreached
	// <nil>
}

// socksProxy connects each of some names to its address, and hangs up on any other.
func socksProxy(hosts map[string]string) net.Listener {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", "127.0.0.1:0")
	check(err)
	serve := func(client net.Conn) {
		defer client.Close()
		read := func(n int) []byte { b := make([]byte, n); _, _ = io.ReadFull(client, b); return b }
		read(int(read(2)[1]))             // the ways to log in
		_, _ = client.Write([]byte{5, 0}) // none is needed
		addr, known := hosts[string(read(int(read(5)[4])))]
		if read(2); !known {
			return
		}
		server, err := new(net.Dialer).DialContext(context.Background(), "tcp", addr)
		if err != nil {
			return
		}
		_, _ = client.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
		go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener
}
