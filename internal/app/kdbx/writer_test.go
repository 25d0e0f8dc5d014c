package kdbx

import (
	"bytes"
	"compress/gzip"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/twofish" //nolint:staticcheck // the format offers it
)

// recipe describes a database for the tests to write, odd ones included. What keeps this
// writer from sharing a mistake with the reader is that KeePassXC must open its files too.
type recipe struct {
	major, minor int
	cipher, kdf  string
	saltSize     int
	stream       uint64
	uncompressed bool
	extraField   bool   // one that no program knows, in the header and among the KDF's parameters
	key          []byte // the hash of the password, then the key file's key
	meta, entry  string // XML; the text of a protected element is encrypted
}

const testPassword = "Δ open sesame"

func usual() recipe {
	return recipe{
		major: 4, cipher: cipherAES, kdf: kdfAES, saltSize: 32, stream: streamChaCha20, key: sum256([]byte(testPassword)),
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func le(n uint64, size int) []byte { return binary.LittleEndian.AppendUint64(nil, n)[:size] }

func sized(value []byte, lengthSize int) []byte {
	return append(le(uint64(len(value)), lengthSize), value...)
}

func gzipped(data []byte) []byte {
	var out bytes.Buffer
	z := gzip.NewWriter(&out)
	must(z.Write(data))
	must(0, z.Close())
	return out.Bytes()
}

var (
	testSeed      = sum256([]byte("seed"))
	testStreamKey = sum256([]byte("stream"))
	protectedText = regexp.MustCompile(`Protected="True">[^<]*`)
)

func (r recipe) header() []byte {
	out, lengthSize := slices.Concat([]byte(magic2), le(uint64(r.minor), 2), le(uint64(r.major), 2)), 2
	if r.major == 4 {
		lengthSize = 4
	}
	field := func(id byte, value []byte) { out = append(append(out, id), sized(value, lengthSize)...) }
	field(fieldCipher, must(hex.DecodeString(r.cipher)))
	field(fieldCompression, le(map[bool]uint64{false: 1}[r.uncompressed], 4))
	field(fieldMasterSeed, testSeed)
	field(fieldIV, testSeed[:ivSizes[r.cipher]])
	if r.extraField {
		field(1, []byte("a comment"))
		field(77, []byte("unknown"))
	}
	if r.major == 4 {
		field(fieldKDF, r.kdfParameters())
	} else {
		field(fieldAESSeed, testSeed)
		field(fieldAESRounds, le(3, 8))
		field(fieldStreamKey, testStreamKey)
		field(fieldStartBytes, testSeed)
		field(fieldStreamID, le(r.stream, 4))
	}
	field(fieldEnd, []byte("\r\n\r\n"))
	return out
}

func (r recipe) kdfParameters() []byte {
	const uint32Type, uint64Type, bytesType = 4, 5, 0x42
	out := []byte{0, 1}
	put := func(kind byte, name string, value []byte) {
		out = slices.Concat(out, []byte{kind}, sized([]byte(name), 4), sized(value, 4))
	}
	put(bytesType, "$UUID", must(hex.DecodeString(r.kdf)))
	put(bytesType, "S", testSeed[:r.saltSize])
	if r.kdf == kdfAES || r.kdf == kdfAESInV4 {
		put(uint64Type, "R", le(3, 8))
	} else {
		put(uint32Type, "V", le(0x13, 4))
		put(uint64Type, "M", le(1<<20, 8))
		put(uint64Type, "I", le(1, 8))
		put(uint32Type, "P", le(2, 4))
	}
	if r.extraField {
		put(bytesType, "unknown", []byte("x"))
	}
	return append(out, 0)
}

func (r recipe) content(header []byte) []byte {
	if r.major < 4 {
		r.meta += "<HeaderHash>" + base64.StdEncoding.EncodeToString(sum256(header)) + "</HeaderHash>"
	}
	stream := must(newStream(r.stream, testStreamKey))
	content := []byte(protectedText.ReplaceAllStringFunc(`<?xml version="1.0" encoding="utf-8"?><KeePassFile><Meta>`+r.meta+
		`</Meta><Root><Group><UUID>AgICAgICAgICAgICAgICAg==</UUID><Entry><UUID>AQEBAQEBAQEBAQEBAQEBAQ==</UUID>`+r.entry+
		`<String><Key>Title</Key><Value>shop</Value></String>`+
		`<String><Key>Password</Key><Value Protected="True">hush</Value></String></Entry></Group></Root></KeePassFile>`,
		func(found string) string {
			tag, text, _ := strings.Cut(found, ">")
			value := []byte(text)
			stream.XORKeyStream(value, value)
			return tag + ">" + base64.StdEncoding.EncodeToString(value)
		}))
	if r.major == 4 {
		content = slices.Concat([]byte{1}, sized(le(r.stream, 4), 4), []byte{2}, sized(testStreamKey, 4),
			[]byte{3}, sized([]byte("\x01data"), 4), []byte{0}, sized(nil, 4), content)
	}
	if r.uncompressed {
		return content
	}
	return gzipped(content)
}

func (r recipe) encrypt(derived, data []byte) []byte {
	key, iv := sum256(testSeed, derived), testSeed[:ivSizes[r.cipher]]
	if r.cipher == cipherChaCha20 {
		must(chacha20.NewUnauthenticatedCipher(key, iv)).XORKeyStream(data, data)
		return data
	}
	block := must(aes.NewCipher(key))
	if r.cipher == cipherTwofish {
		block = must(twofish.NewCipher(key))
	}
	padding := 16 - len(data)%16
	data = append(data, bytes.Repeat([]byte{byte(padding)}, padding)...)
	cipher.NewCBCEncrypter(block, iv).CryptBlocks(data, data)
	return data
}

func (r recipe) write() []byte {
	const blockSize = 100 // so that there are several
	header := r.header()
	derived := must(must(Parse(slices.Concat(header, sum256(header)))).KDF.derive(sum256(r.key)))
	content := r.content(header)
	if r.major < 4 {
		plain, index := slices.Clone(testSeed), uint64(0)
		for block := range slices.Chunk(content, blockSize) {
			plain = slices.Concat(plain, le(index, 4), sum256(block), sized(block, 4))
			index++
		}
		return append(header, r.encrypt(derived, slices.Concat(plain, le(index, 4), make([]byte, 32+4)))...)
	}
	macKey := sha512.Sum512(slices.Concat(testSeed, derived, []byte{1}))
	mac := func(index uint64, data []byte) []byte {
		key := sha512.Sum512(append(le(index, 8), macKey[:]...))
		h := hmac.New(sha256.New, key[:])
		h.Write(data)
		return h.Sum(nil)
	}
	out := slices.Concat(header, sum256(header), mac(math.MaxUint64, header))
	for i, block := range append(slices.Collect(slices.Chunk(r.encrypt(derived, content), blockSize)), nil) {
		out = slices.Concat(out, mac(uint64(i), append(le(uint64(i), 8), sized(block, 4)...)), sized(block, 4))
	}
	return out
}
