package servercmd

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// This file is what a publisher does between editions.

func publisherCommands() []*cobra.Command {
	probe := &cobra.Command{
		Use: "probe FILE", Short: "Check that each server answers, with its key and in its role", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if retire, _ := cmd.Flags().GetBool("retire"); retire {
				return inTurn(listProbe)(cmd, args)
			}
			return listProbe(cmd, args)
		},
	}
	probe.Flags().Bool("retire", false, "mark those that fail as retiring")
	roll := &cobra.Command{
		Use: "roll FILE --key KEYFILE --to KEYFILE", Short: "Pass a list on to a new key, and sign it with that", Args: cobra.ExactArgs(1), RunE: inTurn(listRoll),
	}
	roll.Flags().String("key", "", "the key `file` that has signed the list so far")
	roll.Flags().String("to", "", "the key `file` that signs it from now on")
	cobra.CheckErr(errors.Join(roll.MarkFlagRequired("key"), roll.MarkFlagRequired("to")))
	return []*cobra.Command{
		probe, roll,
		{Use: "retire FILE ADDRESS|KEY", Short: "Have vaults move off a server that is about to stop", Args: cobra.ExactArgs(2), RunE: inTurn(listRetire)},
		{Use: "convict FILE PROOF...", Short: "Remove the mailboxes that proofs show to have lied", Args: cobra.MinimumNArgs(2), RunE: inTurn(listConvict)},
	}
}

func listRetire(cmd *cobra.Command, args []string) error {
	list, keys, err := readNamed(args[0], args[1])
	if err != nil {
		return err
	}
	list.Retiring = append(list.Retiring, keys...)
	return writeList(cmd, args[0], list)
}

func listRoll(cmd *cobra.Command, args []string) error {
	old, err := server.ReadKey(cmd.Flag("key").Value.String())
	if err != nil {
		return err
	}
	next, err := server.ReadKey(cmd.Flag("to").Value.String())
	if err != nil {
		return err
	}
	data, err := readList(args[0])
	if err != nil {
		return err
	}
	list, err := serverlist.Parse(data)
	if err != nil {
		return err
	}
	// A hand-over by any other key would cut every vault off from later editions.
	if list.Publisher != wire.Key(old[ed25519.SeedSize:]) || old.Equal(next) {
		return fmt.Errorf("%s must be signed with the key in --key, and --to must be another", args[0])
	}
	list.HandOver(old, wire.Key(next[ed25519.SeedSize:]))
	list.Sign(next, time.Now())
	return writeList(cmd, args[0], list)
}

func listConvict(cmd *cobra.Command, args []string) error {
	list, err := readDraft(args[0])
	if err != nil {
		return err
	}
	var liars []wire.Key
	for _, path := range args[1:] {
		key, err := readConviction(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		liars = append(liars, key)
	}
	removed := removeServers(list, liars)
	for _, s := range removed {
		fmt.Fprintf(cmd.OutOrStdout(), "removed %q, which signed two receipts that contradict each other\n", s.Addr)
	}
	if removed == nil {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "the proofs hold, but the list has none of those servers")
		return err
	}
	return writeList(cmd, args[0], list)
}

// readConviction returns the key of the mailbox that a proof convicts. Only the key is proved, not the address.
func readConviction(path string) (wire.Key, error) {
	const maxProof = 64 << 10
	file, err := os.Open(path)
	if err != nil {
		return wire.Key{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxProof))
	if err != nil {
		return wire.Key{}, err
	}
	proof, err := format.VerifyProofText(text)
	if err != nil {
		return wire.Key{}, err
	}
	if proof.Fault == nil {
		return wire.Key{}, errors.New("this proof is about a device, not a server")
	}
	return proof.Fault.Server, nil
}

func listProbe(cmd *cobra.Command, args []string) error {
	list, err := readDraft(args[0])
	if err != nil {
		return err
	}
	servers := slices.Concat(list.Relays, list.Mailboxes)
	faults := make([]error, len(servers))
	var probes errgroup.Group
	probes.SetLimit(32)
	for i, s := range servers {
		probes.Go(func() error {
			faults[i] = probe(cmd.Context(), s, i >= len(list.Relays))
			return nil
		})
	}
	_ = probes.Wait()
	var failed []wire.Key
	inService := 0
	for i, s := range servers {
		if slices.Contains(list.Retiring, s.Key) {
			continue
		}
		if inService++; faults[i] != nil {
			failed = append(failed, s.Key)
			fmt.Fprintf(cmd.OutOrStdout(), "%q: %q\n", s.Addr, faults[i].Error())
		}
	}
	switch retire, _ := cmd.Flags().GetBool("retire"); {
	case failed == nil:
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "every server in service answers")
		return err
	case !retire:
		return fmt.Errorf("%d of %d servers do not answer as listed", len(failed), inService)
	case 2*len(failed) > inService:
		return errors.New("most servers do not answer, so the fault may be at this end; none was retired")
	}
	list.Retiring = append(list.Retiring, failed...)
	return writeList(cmd, args[0], list)
}

func probe(ctx context.Context, s wire.Server, asMailbox bool) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var channel wire.Name
	_, _ = rand.Read(channel[:])
	conn, err := transport.Dialer{}.Connect(ctx, s, channel)
	if err != nil {
		return err
	}
	defer conn.Close()
	// Only a mailbox has a quota.
	if isMailbox := conn.Welcome.Quota > 0; isMailbox != asMailbox {
		return errors.New("it is listed in the wrong role")
	}
	return nil
}
