package keystead_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"keystead.example/keystead"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// scratch returns options for a throwaway device that contacts only the given peers.
func scratch(root, name string, network keystead.Network) keystead.Options {
	network.NoDiscovery, network.NoPunching = true, true
	return keystead.Options{Dir: filepath.Join(root, name), StateDir: filepath.Join(root, "state"), Network: network}
}

func Example() {
	ctx := context.Background()
	root, err := os.MkdirTemp("", "keystead")
	check(err)
	defer func() { check(os.RemoveAll(root)) }()

	v, _, err := keystead.Create(ctx, scratch(root, "laptop", keystead.Network{}), keystead.Setup{Name: "laptop", Passphrase: []byte("a long passphrase")})
	check(err)
	defer v.Close()

	edit, err := v.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "hunter2"}})
	check(err)
	record, err := v.Get("bank")
	check(err)
	fmt.Println(record.Fields["password"], "synced:", v.Synced(edit))
	// Output: hunter2 synced: false
}

// A vault opens locked. It can sync like that, and needs the passphrase only to be read.
func ExampleOpen() {
	ctx := context.Background()
	root, err := os.MkdirTemp("", "keystead")
	check(err)
	defer func() { check(os.RemoveAll(root)) }()

	options, passphrase := scratch(root, "laptop", keystead.Network{}), []byte("a long passphrase")
	v, _, err := keystead.Create(ctx, options, keystead.Setup{Name: "laptop", Passphrase: passphrase})
	check(err)
	_, err = v.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "hunter2"}})
	check(err)
	check(v.Close())

	v, err = keystead.Open(ctx, options)
	check(err)
	defer v.Close()
	v.Connect()
	_, err = v.Get("bank")
	fmt.Println("locked:", errors.Is(err, keystead.ErrLocked))

	check(v.Unlock(passphrase))
	record, err := v.Get("bank")
	check(err)
	fmt.Println(record.Fields["password"])
	// Output:
	// locked: true
	// hunter2
}

// Two devices pair over a direct link, and one waits for the other's edit.
func ExampleJoin() {
	ctx := context.Background()
	root, err := os.MkdirTemp("", "keystead")
	check(err)
	defer func() { check(os.RemoveAll(root)) }()

	const address = "127.0.0.1:17443"
	nas, _, err := keystead.Create(ctx, scratch(root, "nas", keystead.Network{Listen: address}), keystead.Setup{Name: "nas", Passphrase: []byte("one passphrase")})
	check(err)
	defer nas.Close()
	nas.Connect()

	invitation, err := nas.Invite()
	check(err)
	// A real app shows n.Name and n.Check, and lets the owner decide.
	go func() { _, _ = invitation.Wait(ctx, func(n keystead.Newcomer) bool { return n.Name == "phone" }) }()

	options := scratch(root, "phone", keystead.Network{Peers: []string{address}})
	phone, err := keystead.Join(ctx, options, keystead.Setup{Name: "phone", Passphrase: []byte("another passphrase")}, invitation.Code, nil)
	check(err)
	defer phone.Close()

	events := phone.Events(ctx)
	_, err = nas.Put(keystead.Change{Path: "mail", Set: map[string]string{"password": "swordfish"}})
	check(err)
	for range events {
		if record, err := phone.Get("mail"); err == nil {
			fmt.Println(record.Fields["password"])
			break
		}
	}
	// Output: swordfish
}

// An app keeps a record's ID, and finds it after the owner has renamed it. The Version then aims an edit at that record.
func ExampleVault_GetByID() {
	root, err := os.MkdirTemp("", "keystead")
	check(err)
	defer func() { check(os.RemoveAll(root)) }()
	v, _, err := keystead.Create(context.Background(), scratch(root, "laptop", keystead.Network{}), keystead.Setup{Name: "laptop", Passphrase: []byte("a long passphrase")})
	check(err)
	defer v.Close()

	_, err = v.Add("Google", map[string]string{"password": "hunter2"})
	check(err)
	record, err := v.Get("Google")
	check(err)
	id := record.ID
	_, err = v.Move("Google", "work/mail")
	check(err)

	record, err = v.GetByID(id)
	check(err)
	_, err = v.Put(keystead.Change{Path: record.Path, Base: record.Version, Set: map[string]string{"password": "swordfish"}})
	check(err)
	record, err = v.GetByID(id)
	check(err)
	fmt.Println(record.Path, record.Fields["password"])
	// Output: work/mail swordfish
}
