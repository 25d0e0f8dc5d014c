package keystead_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/words"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
)

// Examiner has every key of a vault, and searches the bytes of its files. It asks the store nothing, so it also
// finds what lies in free pages, in void records of the tail, and in files that nothing lists.
type Examiner struct {
	paper  *crypt.Author
	vault  format.Hash
	keys   crypt.Keyring
	inside labhook.Inside
}

// NewExaminer takes the keys of some unlocked devices.
func NewExaminer(paperKey string, devices ...*device) (*Examiner, error) {
	secret, err := words.Decode(paperKey, len(crypt.Secret{}))
	if err != nil {
		return nil, err
	}
	e := &Examiner{paper: crypt.PaperDevice(crypt.Secret(secret)).Author, inside: devices[0].hooks.Inside, keys: crypt.Keyring{}}
	for _, v := range devices {
		err := v.view(func(c *core.Core) error {
			e.vault = c.Replica.Vault()
			for keys := reflect.ValueOf(c.Replica).Elem().FieldByName("keys").FieldByName("Keyring").MapRange(); keys.Next(); {
				var key crypt.Secret
				for i := range key {
					key[i] = byte(keys.Value().Index(i).Uint())
				}
				e.keys[key.ID()] = key
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return e, nil
}

// FilesWith names the files in a folder from which a text can be read.
func (e *Examiner) FilesWith(dir, text string) (names []string, err error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		layers, err := e.unwrap(file.Name(), data)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(append(layers, data), func(data []byte) bool { return e.finds(data, []byte(text)) }) {
			names = append(names, file.Name())
		}
	}
	return names, nil
}

// unwrap opens a file that is sealed to the paper key.
func (e *Examiner) unwrap(name string, data []byte) (layers [][]byte, err error) {
	switch {
	case strings.HasSuffix(name, ".backup"):
		err = e.inside.ReadBackup(bytes.NewReader(data), e.paper, func(batch []kv.Write) error {
			layers = append(layers, format.Encode(batch))
			return nil
		})
	case strings.HasPrefix(name, "attic-"):
		err = format.Decode(data[1:], &layers)
		for i := 0; i < len(layers) && err == nil; i++ {
			layers[i], err = e.paper.Open(format.Sum("attic", e.vault[:]), layers[i])
		}
	}
	return layers, err
}

// finds decrypts what follows each mention of a content key. It checks no tag, so a fragment is read too.
func (e *Examiner) finds(data, text []byte) bool {
	const longest = 64 << 10 // more than the tests' edits and snapshots
	for id, key := range e.keys {
		content := key.Derive("content")
		for _, rest, found := bytes.Cut(data, id[:]); found && len(rest) > chacha20.NonceSizeX; _, rest, found = bytes.Cut(rest, id[:]) {
			stream, _ := chacha20.NewUnauthenticatedCipher(content[:], rest[:chacha20.NonceSizeX])
			stream.SetCounter(1)
			plain := bytes.Clone(rest[chacha20.NonceSizeX:min(len(rest), longest)])
			if stream.XORKeyStream(plain, plain); bytes.Contains(plain, text) {
				return true
			}
		}
	}
	return bytes.Contains(data, text)
}
