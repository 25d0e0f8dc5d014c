package keysteadtest_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"keystead.example/keystead"
	"keystead.example/keystead/keysteadtest"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// Two devices pair through the relay, and an edit then waits in the mailbox for the one that is away.
func Example() {
	servers, err := keysteadtest.Start()
	check(err)
	defer func() { check(servers.Close()) }()

	ctx := context.Background()
	root, err := os.MkdirTemp("", "keystead")
	check(err)
	defer func() { check(os.RemoveAll(root)) }()
	options := func(name string) keystead.Options {
		return keystead.Options{Dir: filepath.Join(root, name), StateDir: filepath.Join(root, "state"), Network: keystead.Network{NoDiscovery: true, NoPunching: true}}
	}

	laptop, _, err := keystead.Create(ctx, options("laptop"), keystead.Setup{Name: "laptop", Passphrase: []byte("one passphrase"), Servers: servers.List})
	check(err)
	defer laptop.Close()
	invitation, err := laptop.Invite()
	check(err)
	paired := make(chan error)
	go func() {
		_, err := invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
		paired <- err
	}()
	phone, err := keystead.Join(ctx, options("phone"), keystead.Setup{Name: "phone", Passphrase: []byte("another passphrase")}, invitation.Code, nil)
	check(err)
	defer phone.Close()
	check(<-paired)
	phone.Disconnect()

	_, err = laptop.Add("bank", map[string]string{"password": "hunter2"})
	check(err)
	fmt.Println("local-only:", errors.Is(laptop.Sync(ctx), keystead.ErrLocalOnly))
	laptop.Disconnect()

	check(phone.Sync(ctx))
	record, err := phone.Get("bank")
	check(err)
	fmt.Println(record.Fields["password"])

	check(servers.Close())
	fmt.Println("offline:", errors.Is(phone.Sync(ctx), keystead.ErrUnreached))
	// Output:
	// local-only: true
	// hunter2
	// offline: true
}
