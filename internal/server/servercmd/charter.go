package servercmd

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// This file is what needs a key that is kept offline: the publisher's, or an operator's.

func charterCommands() []*cobra.Command {
	charter := &cobra.Command{
		Use: "charter FILE --key KEYFILE", Short: "Name the key that signs editions, and the operators that are vouched for",
		Args: cobra.ExactArgs(1), RunE: inTurn(listCharter),
	}
	f := charter.Flags()
	f.String("key", "", "the publisher's key `file`")
	f.String("keeper", "", "the public `key` that signs editions from now on (default: as before)")
	f.String("url", "", "the `address` at which editions are published")
	f.StringArray("operator", nil, "vouch for an operator, as `NAME=KEY`, or NAME=KEY:2 to give it two of a vault's mailboxes")
	// --private is off because whoever the keeper lists could then send devices to their own networks. Set it for a list within one network. See journal/the-keeper.md.
	f.Bool("private", false, "let devices dial the private and loopback addresses that the keeper lists (default: as before)")
	f.StringArray("drop", nil, "stop vouching for the operator with this `name`")
	vouch := &cobra.Command{
		Use: "vouch --key KEYFILE", Short: "Add an operator's signature to its servers' lines, from standard input", Args: cobra.NoArgs, RunE: listVouch,
	}
	vouch.Flags().String("key", "", "the operator's key `file`, from list keygen")
	cobra.CheckErr(errors.Join(charter.MarkFlagRequired("key"), vouch.MarkFlagRequired("key")))
	return []*cobra.Command{charter, vouch}
}

func publicHalf(key ed25519.PrivateKey) wire.Key { return wire.Key(key[ed25519.SeedSize:]) }

func listCharter(cmd *cobra.Command, args []string) error {
	key, err := server.ReadKey(cmd.Flag("key").Value.String())
	if err != nil {
		return err
	}
	list, err := readDraftOrNew(args[0])
	if err != nil {
		return err
	}
	if publisher := publisherOf(args[0], list); publisher != (wire.Key{}) && publisher != publicHalf(key) {
		return fmt.Errorf("the publisher of %s is %x: give that key, or pass the list on with `list roll`", args[0], publisher)
	}
	keeper, operators := publicHalf(key), map[string]serverlist.Operator{}
	private, _ := cmd.Flags().GetBool("private")
	if c := list.Charter; c != nil {
		if keeper = c.Keeper; !cmd.Flags().Changed("private") {
			private = c.Private
		}
		maps.Copy(operators, c.Operators)
	}
	if text := cmd.Flag("keeper").Value.String(); text != "" {
		if keeper, err = serverlist.ParseKey(text); err != nil {
			return fmt.Errorf("--keeper %w", err)
		}
	}
	if err := changeOperators(cmd, operators); err != nil {
		return err
	}
	if url := cmd.Flag("url").Value.String(); url != "" {
		list.URL = url
	}
	list.SignCharter(key, keeper, operators, private)
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		for _, s := range list.Servers(role) {
			if t := list.Traits(role, s.Key); t.Vouch != [64]byte{} && !list.Charter.VouchHolds(s, t.Vouch) {
				t.Vouch = [64]byte{}
				list.SetTraits(role, s.Key, t)
				fmt.Fprintf(cmd.ErrOrStderr(), "the %s %q is no longer vouched for\n", role, s.Addr)
			}
		}
	}
	return writeList(cmd, args[0], list)
}

// publisherOf returns the key that vaults hold a list to, or zero. A draft has lost its signature, but not its charter.
func publisherOf(path string, draft *serverlist.List) wire.Key {
	if draft.Charter != nil {
		return draft.Charter.Publisher
	}
	data, _ := readList(path)
	if old, err := serverlist.Parse(data); err == nil {
		return old.Publisher
	}
	return wire.Key{}
}

func changeOperators(cmd *cobra.Command, operators map[string]serverlist.Operator) error {
	dropped, _ := cmd.Flags().GetStringArray("drop")
	for _, name := range dropped {
		if _, ok := operators[name]; !ok {
			return fmt.Errorf("the charter has no operator %q", name)
		}
		delete(operators, name)
	}
	added, _ := cmd.Flags().GetStringArray("operator")
	for _, text := range added {
		name, value, _ := strings.Cut(text, "=")
		value, large := strings.CutSuffix(value, ":2")
		key, err := serverlist.ParseKey(value)
		if err != nil {
			return fmt.Errorf("--operator %q needs NAME=KEY, and the key %w", text, err)
		}
		o := serverlist.Operator{Key: key}
		if large {
			o.Seats = 2
		}
		operators[name] = o
	}
	return nil
}

func listVouch(cmd *cobra.Command, _ []string) error {
	key, err := server.ReadKey(cmd.Flag("key").Value.String())
	if err != nil {
		return err
	}
	listings, err := readListings(cmd)
	if err != nil {
		return err
	}
	var lines strings.Builder
	for _, e := range listings {
		if e.Operator == "" {
			return fmt.Errorf("%q names no operator\nhint: start it with --operator and your name in the charter", e.Addr)
		}
		e.Vouch = serverlist.Vouch(key, e.Key)
		fmt.Fprintln(&lines, e.Line())
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), lines.String())
	return err
}
