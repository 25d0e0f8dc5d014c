package sshagent

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"golang.org/x/crypto/ssh"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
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

// Key is one private key of a record.
type Key struct {
	Path   string
	Public ssh.PublicKey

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
	if signer, err = ssh.ParsePrivateKeyWithPassphrase(k.pem, k.passphrase); err != nil {
		return nil, errors.New("its key is encrypted, and the field \"password\" does not open it")
	}
	return signer, nil
}

// Served returns the keys of the marked records, and tells skipped of each that has none to give. It does not put off auto-lock.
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

// KeysOf returns a record's keys, marked or not.
func KeysOf(ctx context.Context, vault ops.Caller, path string) (keys []Key, _ error) {
	record, err := ops.Get.Peek(ctx, vault, path)
	if err != nil {
		return nil, err
	}
	texts, err := contents(ctx, vault, record)
	if err != nil {
		return nil, err
	}
	why := ErrNoKey
	for _, text := range texts {
		if !bytes.Contains(text, []byte("PRIVATE KEY-----")) {
			continue
		}
		key := Key{Path: record.Path, pem: bytes.TrimPrefix(text, []byte("\ufeff")), passphrase: []byte(record.Fields["password"])}
		if key.Public, err = key.public(); err != nil {
			why = err
		} else {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return nil, why
	}
	return keys, nil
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

func contents(ctx context.Context, vault ops.Caller, record keystead.Record) (texts [][]byte, _ error) {
	for _, name := range slices.Sorted(maps.Keys(record.Fields)) {
		texts = append(texts, []byte(record.Fields[name]))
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
			return nil, err
		}
		texts = append(texts, text.Bytes())
	}
	return texts, nil
}
