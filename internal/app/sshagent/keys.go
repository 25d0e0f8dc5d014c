package sshagent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/ssh"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/passkey"
)

// Mark is the field that has a record's keys served, if it is Marked.
const (
	Mark   = "ssh-agent"
	Marked = "yes"
)

// largestKey is several times the size of an RSA key of 16,384 bits. Larger attachments are not read.
const largestKey = 64 << 10

// ErrNoKey says that none of a record's fields and attachments is a private key.
var ErrNoKey = errors.New("it has no private key for SSH, in any field or attachment")

var errConflict = errors.New("it has concurrent values, of which only one is read: see `keystead conflicts`")

var errPassphrase = errors.New(`its key is encrypted, and the field "password" does not open it`)

// Key is one private key of a record.
type Key struct {
	Path   string
	Public ssh.PublicKey
	// Doubts are those of its record.
	Doubts keystead.Doubts

	pem, passphrase []byte
}

// Comment names the key for ssh-add, which prints that to a terminal as it is.
func (k Key) Comment() string {
	quoted := strconv.QuoteToGraphic(k.Path)
	return quoted[1 : len(quoted)-1]
}

// Signer opens the key. The passphrase of an encrypted one is its record's password.
func (k Key) Signer() (ssh.Signer, error) {
	signer, err := ssh.ParsePrivateKey(k.pem)
	if _, encrypted := errors.AsType[*ssh.PassphraseMissingError](err); !encrypted {
		return signer, err
	}
	signer, err = ssh.ParsePrivateKeyWithPassphrase(k.pem, k.passphrase)
	if errors.Is(err, x509.IncorrectPasswordError) || err != nil && len(k.passphrase) == 0 {
		return nil, errPassphrase
	} else if err != nil {
		return nil, fmt.Errorf("its key cannot be read as it is encrypted, which `ssh-keygen -p -Z aes256-ctr -f FILE` changes: %w", err)
	}
	return signer, nil
}

// Served returns the keys of the marked records, and tells skipped of each that has none, or may have more. It does not put off auto-lock.
func Served(ctx context.Context, vault ops.Caller, skipped func(path string, why error)) (all []Key, _ error) {
	marks, err := ops.FieldValues.Peek(ctx, vault, Mark)
	for _, mark := range marks {
		if mark.Value != Marked {
			continue
		}
		keys, err := KeysOf(ctx, vault, mark.Path)
		if all = append(all, keys...); err != nil {
			skipped(mark.Path, err)
		}
	}
	return all, err
}

// KeysOf returns a record's keys, marked or not. If it could not read one, it returns the others with the error.
func KeysOf(ctx context.Context, vault ops.Caller, path string) (keys []Key, _ error) {
	record, err := ops.Get.Peek(ctx, vault, path)
	if err != nil {
		return nil, err
	}
	texts, why := contents(ctx, vault, record)
	for _, text := range texts {
		for _, block := range privateBlocks(text) {
			key := Key{Path: record.Path, Doubts: record.Doubts, pem: block, passphrase: []byte(record.Fields["password"])}
			if key.Public, err = key.public(); err != nil {
				why = err
			} else {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) == 0 {
		why = cmp.Or(why, ErrNoKey)
	} else if len(record.Conflicts) > 0 {
		why = cmp.Or(why, errConflict)
	}
	return keys, why
}

// privateBlocks returns the private keys in a text, where a certificate or a curve's parameters may come first.
func privateBlocks(text []byte) (blocks [][]byte) {
	for block, rest := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff"))); block != nil; block, rest = pem.Decode(rest) {
		if strings.HasSuffix(block.Type, "PRIVATE KEY") {
			blocks = append(blocks, pem.EncodeToMemory(block))
		}
	}
	return blocks
}

// public spares the slow hashing of a passphrase where it can: OpenSSH's own format has the public key in the clear.
func (k Key) public() (ssh.PublicKey, error) {
	signer, err := ssh.ParsePrivateKey(k.pem)
	if locked, encrypted := errors.AsType[*ssh.PassphraseMissingError](err); encrypted {
		if locked.PublicKey != nil {
			return locked.PublicKey, nil
		}
		signer, err = k.Signer()
	}
	if err != nil {
		return nil, err
	}
	return signer.PublicKey(), nil
}

// contents goes on past an attachment that cannot be read, such as one that has yet to arrive.
func contents(ctx context.Context, vault ops.Caller, record keystead.Record) (texts [][]byte, unread error) {
	for _, name := range slices.Sorted(maps.Keys(record.Fields)) {
		// The agent signs any bytes with no approval, so with a passkey it would sign in at that site.
		if !passkey.MayBeIn(name) {
			texts = append(texts, []byte(record.Fields[name]))
		}
	}
	for _, file := range record.Attachments {
		if file.Size > largestKey {
			continue
		}
		var text bytes.Buffer
		err := vault.Call(ctx, ops.Request{
			Op: ops.ReadAttachment.Row, In: &ops.FileName{Path: record.Path, Name: file.Name}, Out: &ops.None{}, Streams: ops.Streams{Out: &text}, Peek: true,
		})
		if err != nil {
			unread = err
			continue
		}
		texts = append(texts, text.Bytes())
	}
	return texts, unread
}

// Distinct returns the first copy of each key. A server counts every key that is offered against its few tries.
func Distinct(keys []Key) (distinct []Key) {
	seen := map[string]bool{}
	for _, key := range keys {
		if public := string(key.Public.Marshal()); !seen[public] {
			seen[public], distinct = true, append(distinct, key)
		}
	}
	return distinct
}
