package replica

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/trust"
)

// These tests hold what a device writes to the limits of what reads it.

func TestASealOfAnyNumberOfAttachmentsIsTaken(t *testing.T) {
	laptop, phone := oldVault(t)
	var letters []*format.Letter
	var contents [][]byte
	for i := range trust.MaxUnseenAttachments/format.MaxChunksPerCheckpoint + 1 {
		var chunks []format.Hash
		for j := range format.MaxChunksPerCheckpoint {
			contents = append(contents, format.Encode([]int{i, j}))
			chunks = append(chunks, sha256.Sum256(contents[len(contents)-1]))
		}
		seal, err := phone.write(phone.asSelf(), format.Header{Kind: format.Seal, Chunks: chunks, Op: new(format.Op)}, nil)
		phone.ok(err)
		letters = append(letters, &format.Letter{Revisions: []format.Signed{seal.Raw}})
	}
	last := len(letters) - 1
	for _, letter := range letters[:last] {
		phone.ok(phone.tell(laptop, letter))
	}
	if err := phone.tell(laptop, letters[last]); !errors.Is(err, trust.ErrSeal) {
		t.Errorf("a signer that has shown none of its chunks gets %v", err)
	}
	phone.ok(phone.tell(laptop, &format.Letter{Chunks: contents[:1]}))
	phone.ok(phone.tell(laptop, letters[last]))
}

// largeList returns a list that fits MaxEarlierSize only without spaces.
func largeList(token string) *serverlist.List {
	list := &serverlist.List{Serial: 2}
	for i := range 1975 {
		list.Relays = append(list.Relays, wire.Server{Addr: "relay.invalid:1", Key: wire.Key(format.Sum("key", format.Encode(i))), Token: strings.Repeat(token, 153)})
	}
	return list
}

func withoutSpaces(list *serverlist.List) []byte {
	return bytes.ReplaceAll(bytes.Join(bytes.Fields(list.Marshal()), nil), []byte(`\u0026`), []byte("&"))
}

func TestALargeServerListIsUsed(t *testing.T) {
	for _, token := range []string{"t", "&"} {
		f, list := firstFolder(t), largeList(token)
		f.ok(f.SetServers(withoutSpaces(list)))
		if f.restart(); f.editions.Servers() == nil || !slices.Equal(f.editions.Servers().Relays, list.Relays) {
			t.Fatal("the vault does not use the list")
		}
		if _, err := serverlist.Parse(f.trust.Roster().Of(format.Servers)[0].Raw.Body); err != nil {
			t.Errorf("an earlier release passes over the act: %v", err)
		}
	}
	// Each of these bytes is read as a character of three.
	f, list := firstFolder(t), largeList("t")
	for i := range list.Relays {
		list.Relays[i].Operator, list.Relays[i].Token = strings.Repeat("?", 80), ""
	}
	if err := f.SetServers(bytes.ReplaceAll(withoutSpaces(list), []byte("?"), []byte{0xff})); err == nil {
		t.Error("a list is taken that cannot be written within its limit")
	}
}

func TestALargeServerListOfTheEarlierReleaseIsUsed(t *testing.T) {
	f, list := firstFolder(t), largeList("t")
	body := bytes.ReplaceAll(withoutSpaces(list), []byte(`{"addr"`), []byte("\n    {\"addr\""))
	_, err := f.write(f.asSelf(), format.Header{Kind: format.Servers, Op: &format.Op{Generation: list.Serial}}, body)
	f.ok(err)
	if f.restart(); len(body) <= serverlist.MaxEarlierSize || f.editions.Servers() == nil {
		t.Errorf("the vault does not use the list of %d bytes", len(body))
	}
}

// rolledOver returns a device on an edition by the publisher's second key, and that key.
func rolledOver(t *testing.T) (*folder, *serverlist.List, ed25519.PrivateKey) {
	f, now := firstFolder(t), time.Unix(1e9, 0)
	first, second := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	list := serverlist.List{URL: "https://publisher.invalid/", Relays: []wire.Server{{Addr: "relay.invalid:1", Key: wire.Key{1}}}}
	list.Sign(first, now)
	f.ok(f.SetServers(list.Marshal()))
	list.HandOver(first, wire.Key(second[ed25519.SeedSize:]))
	list.Sign(second, now)
	f.ok(f.TakeEdition(new(list)))
	return f, &list, second
}

func TestAValidatorThatIsNotUTF8UndoesNoEdition(t *testing.T) {
	const validator = "\"\xe9dition\""
	for name, store := range map[string]func(*folder){
		"now":            func(f *folder) { f.editions.Fetched(f.local.Wall, true, validator) },
		"an earlier one": func(f *folder) { f.editions.Current().Validator = validator; f.editions.Save() },
	} {
		f, list, _ := rolledOver(t)
		store(f)
		if f.restart(); f.editions.Servers().Publisher != list.Publisher {
			t.Errorf("%s: the replaced key is back", name)
		}
	}
}

func TestNoEditionIsTakenThatARestartWouldUndo(t *testing.T) {
	f, list, key := rolledOver(t)
	list.Succession = nil
	list.Sign(key, time.Unix(2e9, 0))
	if err := f.TakeEdition(list); !errors.Is(err, serverlist.ErrPublisher) {
		t.Errorf("an edition without the first key gives %v", err)
	}
	if f.restart(); f.editions.Servers().Publisher != list.Publisher {
		t.Error("the replaced key is back")
	}
}

func TestWhateverIsStoredIsReadAgain(t *testing.T) {
	f, e := firstFolder(t), &carried.Store{Names: map[format.DeviceID]string{}}
	for i := range 10 * format.MaxMembers {
		id := format.Sum("device", format.Encode(i))
		e.Names[format.DeviceID(id[:])] = "phone"
	}
	o := carried.Entry{Place: 1, PreviousStore: e, Source: carried.FromStore, Chunks: make([]format.Hash, 2*format.MaxChunksPerCheckpoint+1)}
	f.tx.Put(kv.CarriedEdits, o.Key(), format.Encode(&o))
	f.findings.Report(findings.Finding{Kind: findings.ServerFault, Server: "caf\xe9"})
	if f.restart(); len(f.carried.Entries()) != 1 || len(f.carried.Entries()[0].PreviousStore.Names) != len(e.Names) || len(f.findings.Newest()) != 1 {
		t.Error("something is gone")
	}
}

func TestALetterPastItsReadersLimitsIsLogged(t *testing.T) {
	for _, letter := range []*format.Letter{
		{Want: make([]format.Hash, format.MaxWant+1)}, {Chunks: make([][]byte, 2*format.MaxChunksPerCheckpoint+1)},
		{Statement: make([]byte, format.MaxStatement+1)}, {Chunks: [][]byte{make([]byte, wire.MaxData)}},
	} {
		f := firstFolder(t)
		if f.Envelopes.Seal(&format.Letter{Want: make([]format.Hash, format.MaxWant)}, f.trust.Self().LinkDH); f.tx.Peek().Faults != nil {
			t.Fatalf("a letter at its limit gives %v", f.tx.Peek().Faults)
		}
		if f.Envelopes.Seal(letter, f.trust.Self().LinkDH); !errors.Is(errors.Join(f.tx.Peek().Faults...), letters.ErrOwnLetter) {
			t.Errorf("got %v", f.tx.Peek().Faults)
		}
	}
}
