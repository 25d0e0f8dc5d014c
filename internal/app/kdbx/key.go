package kdbx

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	keySize = 32
	// maxStructuredKey is more than any key file in XML takes.
	maxStructuredKey = 1 << 20
)

var errKeyFileDamaged = errors.New("the key file is damaged, or of an unknown version")

// ReadKeyFile returns a key file's content for Open. Any file can be a key, even a film,
// so a large one is replaced by its hash, which opens the same databases.
func ReadKeyFile(r io.Reader) ([]byte, error) {
	start, err := io.ReadAll(io.LimitReader(r, maxStructuredKey))
	if err != nil || len(start) < maxStructuredKey {
		return start, err
	}
	h := sha256.New()
	_, err = io.Copy(h, io.MultiReader(bytes.NewReader(start), r))
	return h.Sum(nil), err
}

// compositeKeys returns the keys to try, the likeliest first. KeePass tells no password
// from an empty one, which a prompt cannot. Damaged is about the key file.
func compositeKeys(password, keyFile []byte) (keys [][]byte, damaged bool) {
	fileKeys := [][]byte{nil}
	if keyFile != nil {
		fileKeys, damaged = keysOfFile(keyFile)
	}
	for _, fileKey := range fileKeys {
		if len(password) == 0 {
			keys = append(keys, sum256(fileKey))
		}
		keys = append(keys, sum256(sum256(password), fileKey))
	}
	return keys, damaged
}

// keysOfFile returns what the programs make of a key file, where they differ.
func keysOfFile(file []byte) (keys [][]byte, damaged bool) {
	if len(file) == keySize {
		return [][]byte{file}, false
	}
	if len(file) == 2*keySize {
		if key, err := hex.DecodeString(string(file)); err == nil {
			return [][]byte{key}, false
		}
	}
	key, damaged := xmlKey(file)
	if key != nil {
		fitted := make([]byte, keySize) // as KeePassXC does; KeePass takes any length
		copy(fitted, key)
		keys = append(keys, fitted)
		if len(key) != keySize {
			keys = append(keys, key)
		}
	}
	// A program hashes an XML file that it does not understand, like any other file.
	return append(keys, sum256(file)), damaged
}

// xmlKey returns nothing for a file that is not KeePass's XML.
func xmlKey(file []byte) (key []byte, damaged bool) {
	var doc struct {
		XMLName struct{} `xml:"KeyFile"`
		Version string   `xml:"Meta>Version"`
		Data    struct {
			Hash string `xml:",attr"`
			Text string `xml:",chardata"`
		} `xml:"Key>Data"`
	}
	text := transform.NewReader(bytes.NewReader(file), unicode.BOMOverride(transform.Nop))
	if newDecoder(text).Decode(&doc) != nil {
		return nil, false
	}
	var err error
	switch version := strings.TrimSpace(doc.Version); {
	case strings.HasPrefix(version, "1."):
		key, err = decodeBase64(doc.Data.Text)
	case strings.HasPrefix(version, "2."):
		key, err = hex.DecodeString(withoutSpaces(doc.Data.Text))
		check := strings.ToLower(withoutSpaces(doc.Data.Hash))
		if !strings.HasPrefix(hex.EncodeToString(sum256(key)), check) {
			return nil, true
		}
	}
	if err != nil || len(key) == 0 {
		return nil, true
	}
	return key, false
}
