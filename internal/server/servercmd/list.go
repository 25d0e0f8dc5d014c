package servercmd

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func listCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Make, sign and check a server list", Args: cobra.NoArgs, RunE: showHelp}
	sign := &cobra.Command{
		Use: "sign FILE --key KEYFILE", Short: "Sign a list as a new edition", Args: cobra.ExactArgs(1), RunE: inTurn(listSign),
	}
	sign.Flags().String("key", "", "the publisher's key `file`, from list keygen, or the keeper's if there is a charter")
	sign.Flags().String("url", "", "the https `address` at which editions are published, so that vaults follow them")
	sign.Flags().Duration("refresh", 0, "how often a vault looks there (default 12h)")
	cobra.CheckErr(sign.MarkFlagRequired("key"))
	cmd.AddCommand(publisherCommands()...)
	cmd.AddCommand(charterCommands()...)
	add := &cobra.Command{
		Use: "add FILE relay|mailbox", Short: "Add or update servers, given their lines on standard input", Args: cobra.ExactArgs(2), RunE: listAdd,
	}
	add.Flags().Uint16("weight", 0, "their share of the vaults, beside the others' weights (default: as before, or 1)")
	cmd.AddCommand(
		add,
		&cobra.Command{
			Use: "remove FILE ADDRESS|KEY", Short: "Remove a server", Args: cobra.ExactArgs(2), RunE: inTurn(listRemove),
		},
		&cobra.Command{
			Use: "keygen KEYFILE", Short: "Make a publisher's key, and print its public half", Args: cobra.ExactArgs(1), RunE: listKeygen,
		},
		sign,
		&cobra.Command{
			Use: "check FILE", Short: "Check a list's form and signature", Args: cobra.ExactArgs(1),
			RunE: func(cmd *cobra.Command, args []string) error {
				data, err := readList(args[0])
				if err != nil {
					return err
				}
				return describe(cmd.OutOrStdout(), data)
			},
		},
	)
	return cmd
}

// inTurn makes a command that changes the list in its first argument wait for any other that does.
func inTurn(run func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		return wholefile.Update(args[0], func() error { return run(cmd, args) })
	}
}

func listAdd(cmd *cobra.Command, args []string) error {
	role, ok := map[string]wire.Role{"relay": wire.Relay, "mailbox": wire.Mailbox}[args[1]]
	if !ok {
		return fmt.Errorf("%q is neither relay nor mailbox", args[1])
	}
	listings, err := readListings(cmd)
	if err != nil {
		return err
	}
	return wholefile.Update(args[0], func() error {
		list, err := readDraftOrNew(args[0])
		if err != nil {
			return err
		}
		weight, _ := cmd.Flags().GetUint16("weight")
		for _, e := range listings {
			e.Weight = cmp.Or(weight, e.Weight)
			addServer(cmd.ErrOrStderr(), list, role, e)
		}
		return writeList(cmd, args[0], list)
	})
}

// readListings reads servers' lines from standard input.
func readListings(cmd *cobra.Command) (listings []serverlist.Listing, err error) {
	input, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), serverlist.MaxSize+1))
	if err != nil {
		return nil, err
	} else if len(input) > serverlist.MaxSize {
		return nil, fmt.Errorf("a list can have at most %d bytes", serverlist.MaxSize)
	}
	for n, line := range strings.Split(string(input), "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		e, err := serverlist.ParseListing(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", n+1, err)
		}
		listings = append(listings, e)
	}
	if listings == nil {
		return nil, errors.New("no server on standard input\nhint: give the line that the server printed when it started")
	}
	return listings, nil
}

func addServer(notes io.Writer, list *serverlist.List, role wire.Role, e serverlist.Listing) {
	// One address has one server, so another key there is that of an earlier installation.
	for _, old := range removeServers(list, slices.DeleteFunc(keysAt(list, e.Addr), func(key wire.Key) bool { return key == e.Key })) {
		e.Token = cmp.Or(e.Token, old.Token)
		fmt.Fprintf(notes, "%q had another key, %x, which is now removed\n", old.Addr, old.Key)
	}
	// No server prints what only the publisher knows.
	e.Anchor = serverlist.Anchor{}
	if old, ok := list.Find(role, e.Key); ok {
		had := list.Traits(role, e.Key)
		e.Anchor = had.Anchor
		e.Token, e.Weight, e.Network = cmp.Or(e.Token, old.Token), cmp.Or(e.Weight, had.Weight), cmp.Or(e.Network, had.Network)
		if e.Operator == old.Operator {
			e.Vouch = cmp.Or(e.Vouch, had.Vouch)
		}
		if old.Addr != e.Addr || old.Operator != e.Operator {
			fmt.Fprintf(notes, "that key was listed at %q, of the operator %q; the new line replaces that\n", old.Addr, old.Operator)
		}
	}
	servers := map[wire.Role]*[]wire.Server{wire.Relay: &list.Relays, wire.Mailbox: &list.Mailboxes}[role]
	*servers = append(slices.DeleteFunc(*servers, func(s wire.Server) bool { return s.Key == e.Key }), e.Server)
	list.SetTraits(role, e.Key, e.Traits)
	list.Retiring = slices.DeleteFunc(list.Retiring, func(key wire.Key) bool { return key == e.Key })
}

func listRemove(cmd *cobra.Command, args []string) error {
	list, keys, err := readNamed(args[0], args[1])
	if err != nil {
		return err
	}
	removeServers(list, keys)
	return writeList(cmd, args[0], list)
}

// readNamed reads a draft, and finds in it the servers with an address or key.
func readNamed(path, name string) (list *serverlist.List, keys []wire.Key, err error) {
	if list, err = readDraft(path); err != nil {
		return nil, nil, err
	}
	if keys = keysAt(list, name); len(keys) > 1 {
		return nil, nil, fmt.Errorf("%q is listed with %d keys, %x\nhint: give the key in place of the address", name, len(keys), keys)
	}
	for _, s := range slices.Concat(list.Relays, list.Mailboxes) {
		if fmt.Sprintf("%x", s.Key) == name {
			keys = append(keys, s.Key)
		}
	}
	if keys == nil {
		return nil, nil, fmt.Errorf("%s has no server %q", path, name)
	}
	return list, keys, nil
}

// keysAt returns the keys with which an address is listed, in either role. It leaves out those that stay only for having been anchors.
func keysAt(list *serverlist.List, addr string) (keys []wire.Key) {
	for _, s := range slices.Concat(list.Relays, list.Mailboxes) {
		former := slices.Contains(list.Retiring, s.Key) && list.Traits(wire.Mailbox, s.Key).Anchor.To != 0
		if strings.EqualFold(s.Addr, addr) && !former && !slices.Contains(keys, s.Key) {
			keys = append(keys, s.Key)
		}
	}
	return keys
}

// removeServers only retires one that has been an anchor, since devices on earlier editions count it.
func removeServers(list *serverlist.List, keys []wire.Key) (removed []wire.Server) {
	named := func(s wire.Server) bool { return slices.Contains(keys, s.Key) }
	removed = slices.DeleteFunc(slices.Concat(list.Relays, list.Mailboxes), func(s wire.Server) bool { return !named(s) })
	list.Relays = slices.DeleteFunc(list.Relays, named)
	list.Retiring = slices.DeleteFunc(list.Retiring, func(key wire.Key) bool { return slices.Contains(keys, key) })
	for _, key := range keys {
		if list.EndAnchor(key) {
			list.Retiring = append(list.Retiring, key)
		} else {
			list.Mailboxes = slices.DeleteFunc(list.Mailboxes, func(s wire.Server) bool { return s.Key == key })
		}
	}
	return removed
}

func listKeygen(cmd *cobra.Command, args []string) error {
	if err := server.CreateKey(args[0]); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists already", args[0])
	} else if err != nil {
		return err
	}
	key, err := server.ReadKey(args[0])
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "%x\n", []byte(key[ed25519.SeedSize:]))
	}
	return err
}

func listSign(cmd *cobra.Command, args []string) error {
	key, err := server.ReadKey(cmd.Flag("key").Value.String())
	if err != nil {
		return err
	}
	list, err := readDraft(args[0])
	if err != nil {
		return err
	}
	url := cmp.Or(cmd.Flag("url").Value.String(), list.URL)
	if c := list.Charter; c != nil && c.Keeper != publicHalf(key) {
		return fmt.Errorf("the charter of %s has its editions signed by %x\nhint: sign with that key, or name another with `list charter --keeper`", args[0], c.Keeper)
	} else if c != nil && url != list.URL {
		return errors.New("only the publisher can move a list that has a charter\nhint: run `list charter --url`")
	}
	list.URL = url
	if refresh, _ := cmd.Flags().GetDuration("refresh"); refresh != 0 {
		list.Refresh = refresh
	}
	if list.Sign(key, time.Now()); !list.SuccessionHolds() {
		return fmt.Errorf("%s has been passed on to another key: sign it with that one", args[0])
	}
	data, _ := readList(args[0]) // A draft has no publisher.
	if old, err := serverlist.Parse(data); err == nil && old.Signed() && old.Publisher != list.Publisher {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: the list was signed by another key, %x, and its vaults will not take this edition; `list roll` passes a list on\n", old.Publisher)
	}
	if list.URL == "" {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: this edition has no --url, so a vault that is given it will not look for later ones")
	}
	return writeList(cmd, args[0], list)
}

// readList reads just enough of an oversized file for the parser to refuse it.
func readList(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, serverlist.MaxSize+1))
}

func readDraft(path string) (*serverlist.List, error) {
	data, err := readList(path)
	if err != nil {
		return nil, err
	}
	return serverlist.ParseDraft(data)
}

func readDraftOrNew(path string) (*serverlist.List, error) {
	list, err := readDraft(path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(serverlist.List), nil
	}
	return list, err
}

// writeList writes only what a device would accept.
func writeList(cmd *cobra.Command, path string, list *serverlist.List) error {
	data := list.Marshal()
	if _, err := serverlist.Parse(data); err != nil {
		return err
	}
	if err := replaceFile(path, data); err != nil {
		return err
	}
	return describe(cmd.OutOrStdout(), data)
}

func describe(w io.Writer, data []byte) error {
	list, err := serverlist.Parse(data)
	if err != nil {
		return err
	}
	for _, s := range slices.Concat(list.Relays, list.Mailboxes) {
		if keys := keysAt(list, s.Addr); len(keys) > 1 && keys[0] == s.Key {
			fmt.Fprintf(w, "warning: %q is listed with %d keys, and only one can work; add its present line again\n", s.Addr, len(keys))
		}
	}
	if keys := list.UnknownKeys(); keys != nil {
		fmt.Fprintf(w, "warning: this release ignores the keys %q\n", keys)
	}
	anchors := list.CountAnchors()
	if anchors != [len(anchors)]int{} && slices.Contains(anchors[1:], 0) {
		fmt.Fprintf(w, "warning: the groups of anchors have %v mailboxes, and vaults use none while one is empty\n", anchors[1:])
	}
	signed := "not signed"
	if list.Signed() {
		signed = fmt.Sprintf("edition %d, signed by %x", list.Serial, list.Publisher)
	}
	if c := list.Charter; c != nil {
		signed = fmt.Sprintf("charter %d with the keeper %x, %s", c.Number, c.Keeper, signed)
	}
	if list.Retiring != nil {
		signed = fmt.Sprintf("%d of them retiring, %s", len(list.Retiring), signed)
	}
	_, err = fmt.Fprintf(w, "relays: %d, mailboxes: %d, %s\n", len(list.Relays), len(list.Mailboxes), signed)
	return err
}

// replaceFile writes path whole or not at all, and keeps its mode. A new file is
// its owner's alone, since a list can hold tokens.
func replaceFile(path string, data []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil { // A link into the web root must stay one.
		path = target
	}
	err := wholefile.Write(path, os.Rename, func(f *os.File) error {
		_, err := f.Write(data)
		if old, statErr := os.Stat(path); statErr == nil {
			err = errors.Join(err, f.Chmod(old.Mode()))
		}
		return err
	})
	if err != nil {
		return err
	}
	return wholefile.SyncDir(filepath.Dir(path))
}
