// Command embed is what install-check builds in a module of its own: an app that
// pairs two devices and syncs an edit each way, through the library alone.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"keystead.example/keystead"
)

func main() {
	if err := run(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func run(serverList, dir string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	servers, err := os.ReadFile(serverList)
	if err != nil {
		return err
	}
	device := func(name string) (keystead.Options, keystead.Setup) {
		return keystead.Options{Dir: filepath.Join(dir, name), Network: keystead.Network{NoDiscovery: true, NoPunching: true}},
			keystead.Setup{Name: name, Passphrase: []byte("a passphrase for " + name), Servers: servers}
	}

	options, setup := device("laptop")
	laptop, _, err := keystead.Create(ctx, options, setup)
	if err != nil {
		return err
	}
	defer laptop.Close()
	laptop.Connect() // an invitation keeps it online only until the pairing ends
	invitation, err := laptop.Invite()
	if err != nil {
		return err
	}
	admitted := make(chan error, 1)
	go func() {
		_, err := invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
		admitted <- err
	}()
	options, setup = device("phone")
	phone, err := keystead.Join(ctx, options, setup, invitation.Code, nil)
	if err != nil {
		return err
	}
	defer phone.Close()
	if err := <-admitted; err != nil {
		return err
	}
	return errors.Join(carry(ctx, laptop, phone, "mail"), carry(ctx, phone, laptop, "bank"))
}

// carry saves a password on one device and checks that it is on the other once it counts as synced.
func carry(ctx context.Context, from, to *keystead.Vault, path string) error {
	want := "secret of " + path
	edit, err := from.Put(keystead.Change{Path: path, Set: map[string]string{"password": want}})
	if err != nil {
		return err
	}
	for !from.Synced(edit) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s did not sync: %w", path, ctx.Err())
		case <-time.After(10 * time.Millisecond):
		}
	}
	got, err := to.Get(path)
	if err == nil && got.Fields["password"] != want {
		err = fmt.Errorf("%s arrived with another password", path)
	}
	return err
}
