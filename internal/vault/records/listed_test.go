package records_test

import (
	"bytes"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	. "keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// secret stands wherever listings show nothing, and is what the tests look for.
const secret = "Qx7SECRETSECRETSECRETz9Q"

func importWithSecrets(t *testing.T) *Device {
	addresses := []string{
		"https://%s/reset?token=" + secret, "https://%s/" + secret, "https://%s#" + secret, "https://%s?" + secret, "%s " + secret,
		"https://me:" + secret + "@%s/", "https://" + secret + "@%s", "https://me:" + secret + "/x@%s", "https://%s\n" + secret, secret + " https://%s",
	}
	users := []string{"me@example.org", "me@example.org", "https://me:" + secret + "@example.org", secret}
	entries := make([]transfer.Entry, 400)
	for i := range entries {
		host := fmt.Sprintf("site-%d.example", i)
		entries[i] = transfer.Entry{
			Path: "web/" + host,
			Fields: map[string]string{
				"url": fmt.Sprintf(addresses[i%len(addresses)], host), "username": users[i%len(users)], "password": secret,
				[]string{"notes", "totp", "title", "url2", "tags", "pin", "zz" + secret}[i%7]: secret,
			},
			History: []transfer.Past{{Time: 1, Fields: map[string]string{"password": "old" + secret}}},
			Source:  transfer.Source{Product: "other", ID: fmt.Sprint(secret, i)},
		}
	}
	d := NewDevice(t, 1)
	d.Load(entries...)
	return d
}

// A secret may be all one letter, random, or a right guess at another or at a path. Any byte of it in the compressor would show.
func TestASealedBulksSizeDependsOnNoSecretsContent(t *testing.T) {
	key := crypt.NewSecret(crand.Reader)
	keys, random := crypt.Keyring{key.ID(): key}, rand.New(rand.NewPCG(1, 1))
	check := func(what string, data []byte, list func([]byte) []crypt.Span) {
		t.Helper()
		seal := func(data []byte) (size int, listed []byte) {
			sealed := keys.SealBulk(crand.Reader, key.ID(), format.Hash{}, data, list(data))
			Equal(t, what, Must(keys.Open(format.Hash{}, sealed)), data)
			for _, s := range list(data) {
				listed = append(listed, data[s.Start:s.End]...)
			}
			return len(sealed), listed
		}
		size, listed := seal(data)
		if size > len(data)*9/10 || !bytes.Contains(listed, []byte("https://site-")) || !bytes.Contains(listed, []byte("me@example.org")) {
			t.Fatalf("%s of %d bytes is sealed in %d", what, len(data), size)
		}
		letters := func() string {
			b := make([]byte, len(secret))
			for i := range b {
				b[i] = byte('a' + random.IntN(26))
			}
			return string(b)
		}
		for _, draw := range []func() string{letters, func() string { return strings.Repeat("a", len(secret)) }, func() string { return strings.Repeat("example", 4)[:len(secret)] }} {
			var other []byte
			for _, part := range bytes.SplitAfter(data, []byte(secret)) {
				other = append(other, bytes.Replace(part, []byte(secret), []byte(draw()), 1)...)
			}
			// Padding would hide a small difference, so what entered the compressor is compared too.
			if otherSize, otherListed := seal(other); bytes.Equal(other, data) || otherSize != size || !bytes.Equal(otherListed, listed) {
				t.Fatalf("%s has %d bytes, and %d with other secrets; the same was compressed: %t", what, size, otherSize, bytes.Equal(otherListed, listed))
			}
		}
	}
	d := importWithSecrets(t)
	check("a body", d.Batches[0].Body, records.ListedInBody)
	for _, piece := range d.BeginPacking().Finish().Pieces[1:] {
		check("a piece", piece.Data, func(data []byte) []crypt.Span { return (&records.Piece{Data: data}).Listed() })
	}
}

// An import's fingerprint follows from its passwords.
func TestOtherPasswordsLeaveWhatIsCompressedOfAnImportAsItWas(t *testing.T) {
	listed := func(password string) (all []byte) {
		d, entries := NewDevice(t, 1), SampleEntries(50)
		for _, e := range entries {
			e.Fields["password"] = password
		}
		d.Load(entries...)
		for _, s := range records.ListedInBody(d.Newest().Body) {
			all = append(all, d.Newest().Body[s.Start:s.End]...)
		}
		return all
	}
	if a, b := listed("first"), listed("other"); len(a) == 0 || !bytes.Equal(a, b) {
		t.Fatalf("%q\nbut\n%q", a, b)
	}
}

func TestNothingOfASingleEditIsCompressed(t *testing.T) {
	d := importWithSecrets(t)
	d.Set("web/site-1.example", "notes", strings.Repeat("a long note ", 2000))
	Equal(t, "a save", len(records.ListedInBody(d.Newest().Body)), 0)
	d.Save(edit.Move(d.State, d.Now, d.Random, "web/site-1.example", strings.Repeat("long/", 100)+"name"))
	Equal(t, "a move", len(records.ListedInBody(d.Newest().Body)), 0)
}

func FuzzListed(f *testing.F) {
	d := NewDevice(f, 1)
	d.Load(SampleEntries(16)...)
	snapshot, _ := d.Snapshot()
	f.Add(d.Newest().Body)
	f.Add(snapshot)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, spans := range [][]crypt.Span{records.ListedInBody(data), (&records.Piece{Data: data}).Listed()} {
			at := 0
			for _, s := range spans {
				if s.Start < at || s.End < s.Start || s.End > len(data) {
					t.Fatalf("%v in %d bytes", spans, len(data))
				}
				at = s.End
			}
		}
	})
}
