// Phone plays an app on a phone, with nothing of Keystead's but the mobile package. Each command is
// one life of the app's process, which the system ends afterwards.
//
//	phone DIR join NAME ENDPOINT   pairs and subscribes; reads the code, then a passphrase, from stdin
//	phone DIR wake                 takes the pushed message on stdin, while locked
//	phone DIR fill URL             prints the password for a site, as an autofill extension would
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"keystead.example/keystead/mobile"
)

// How long each call may take, in milliseconds.
const (
	pairingTime = 120_000
	wakeTime    = 10_000
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "phone:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	errUsage := errors.New("usage: phone DIR join NAME ENDPOINT | phone DIR wake | phone DIR fill URL")
	if len(args) < 2 {
		return errUsage
	}
	keys := keystore(filepath.Join(args[0], "keystore"))
	options := mobile.NewOptions(filepath.Join(args[0], "vault"), filepath.Join(args[0], "no-backup"))
	options.Version, options.Keystore = "Example phone 1.0", keys
	options.NoDiscovery, options.NoPunching = true, true // A wake is too short for direct links.
	switch command, rest := args[1], args[2:]; {
	case command == "join" && len(rest) == 2:
		return join(options, keys, rest[0], rest[1])
	case command == "wake" && len(rest) == 0:
		return wake(options)
	case command == "fill" && len(rest) == 1:
		return fill(options, keys, rest[0])
	}
	return errUsage
}

// screen shows the check words, which the owner compares with the inviting device's.
type screen struct{ shown bool }

func (s *screen) OnProgress(check string, _ int32, _ string) {
	if !s.shown {
		fmt.Println("check code:", check)
	}
	s.shown = true
}

func join(options *mobile.Options, keys keystore, name, endpoint string) (err error) {
	lines := bufio.NewScanner(os.Stdin)
	next := func() string { lines.Scan(); return lines.Text() }
	code, passphrase := next(), next()
	vault, err := mobile.Join(mobile.NewTask(pairingTime), options, name, []byte(passphrase), nil, code, new(screen))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, vault.Close()) }()

	unlockKey, err := vault.MakeUnlockKey()
	if err != nil {
		return err
	}
	if err := keys.put("unlock", unlockKey); err != nil {
		return err
	}
	if err := vault.Subscribe(endpoint, nil, nil); err != nil {
		return err
	}
	return vault.Sync(mobile.NewTask(wakeTime)) // This tells the other devices the subscription.
}

func wake(options *mobile.Options) error {
	const longestPush = 4096
	message, err := io.ReadAll(io.LimitReader(os.Stdin, longestPush))
	if err != nil {
		return err
	}
	changed, err := mobile.ReceivePush(mobile.NewTask(wakeTime), options, message)
	if err == nil {
		fmt.Println("changed:", changed)
	}
	return err
}

func fill(options *mobile.Options, keys keystore, address string) error {
	reader, err := mobile.OpenReader(mobile.NewTask(wakeTime), options)
	if err != nil {
		return err
	}
	defer reader.Close()
	unlockKey, err := keys.get("unlock") // A real keystore asks for a fingerprint here.
	if err != nil {
		return err
	}
	if err := reader.UnlockWithKey(unlockKey); err != nil {
		return err
	}
	text, err := reader.Logins(address)
	if err != nil {
		return err
	}
	var logins []struct{ Fields map[string]string }
	if err := json.Unmarshal([]byte(text), &logins); err != nil {
		return err
	}
	if len(logins) != 1 { // A real extension lets the owner choose.
		return fmt.Errorf("%d logins are for that site", len(logins))
	}
	_, err = fmt.Println(logins[0].Fields["password"])
	return err
}
