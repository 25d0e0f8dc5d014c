package server

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"regexp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun/property"
)

func TestRecordCursorStopsAtEveryBoundary(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		var stream []byte
		var ends []int
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 600), 1, 8).Draw(t, "sizes") {
			stream = append(append(stream, 23, 3, 3, byte(size>>8), byte(size)), make([]byte, size)...)
			ends = append(ends, len(stream))
		}
		var r recordCursor
		for at := 0; at < len(stream); {
			offered := rapid.IntRange(1, len(stream)-at).Draw(t, "offered")
			i, _ := slices.BinarySearch(ends, at+1)
			n := len(r.advance(stream[at : at+offered]))
			if want := min(offered, ends[i]-at); n != want {
				t.Fatalf("at %d: took %d bytes, want %d", at, n, want)
			}
			at += n
		}
	})
}

// secondRecord seals what crypto/tls would never send, to follow a client's first record of data.
func secondRecord(keyLog []byte, kind byte, content []byte) []byte {
	secret := must(hex.DecodeString(string(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindSubmatch(keyLog)[1])))
	expand := func(label string, size byte) []byte {
		info := slices.Concat([]byte{0, size, byte(len(label))}, []byte(label), []byte{0})
		return must(hkdf.Expand(sha256.New, secret, string(info), int(size)))
	}
	aead, nonce := must(cipher.NewGCM(must(aes.NewCipher(expand("tls13 key", 16))))), expand("tls13 iv", 12)
	nonce[11] ^= 1
	header := []byte{23, 3, 3, 0, byte(len(content) + 1 + aead.Overhead())}
	return append(header, aead.Seal(nil, nonce, append(content, kind), header)...)
}

func TestRecordsWithoutDataEndTheConnection(t *testing.T) {
	const handshake, data = 22, 23
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{})
		sending := func(kind byte, content ...byte) *peer {
			var keyLog bytes.Buffer
			config := wire.ClientTLS(wire.Key(testKey[32:]))
			config.KeyLogWriter = &keyLog
			c := tls.Client(must(r.connect()), config)
			p := &peer{c, t, bufio.NewReader(c)}
			p.send(hello(1))
			next[*wire.Welcome](p)
			if c.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
				t.Skip("this processor has no AES instructions")
			}
			must(c.NetConn().Write(secondRecord(keyLog.Bytes(), kind, content)))
			return p
		}
		next[*wire.Pong](sending(data, wire.Append(nil, &wire.Ping{})...))
		sending(handshake, 11, 4, 0, 0).expectClosed()    // the start of a 256 KiB certificate
		sending(handshake, 24, 0, 0, 1, 1).expectClosed() // a key update that asks for one back
		sending(data).expectClosed()
	})
}
