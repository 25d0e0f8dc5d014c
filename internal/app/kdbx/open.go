package kdbx

import (
	"bytes"
	"compress/gzip"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/twofish" //nolint:staticcheck // the format offers it
)

// The UUIDs of the ciphers.
const (
	cipherAES      = "31c1f2e6bf714350be5805216afc5aff"
	cipherTwofish  = "ad68f29f576f4bb9a36ad47af965346c"
	cipherChaCha20 = "d6038a2b8b6f4cb5a524339a31dbb59a"
)

var ivSizes = map[string]int{cipherAES: aes.BlockSize, cipherTwofish: twofish.BlockSize, cipherChaCha20: chacha20.NonceSize}

// Limits bound what a database may ask for.
type Limits struct {
	Size    int // bytes, of the content and again of the attachments packed inside it
	Entries int // with groups and earlier versions
	Files   int
	Depth   int // of groups
}

// Open decrypts and reads the database. KeyFile is nil if there is none.
func (f *File) Open(password, keyFile []byte, limits Limits) (*Database, error) {
	decrypt := f.decrypt3
	if f.Major == 4 {
		decrypt = f.decrypt4
	}
	var content []byte
	err := f.withKey(password, keyFile, func(derived []byte) (err error) {
		content, err = decrypt(derived)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f.read(content, limits)
}

// withKey calls try with each key that the secrets may stand for, until one is not wrong.
func (f *File) withKey(password, keyFile []byte, try func(derived []byte) error) error {
	keys, damagedKeyFile := compositeKeys(password, keyFile)
	for _, composite := range keys {
		derived, err := f.KDF.derive(composite)
		if err != nil {
			return err
		}
		if err := try(derived); !errors.Is(err, ErrWrongKey) {
			return err
		}
	}
	if damagedKeyFile {
		return errKeyFileDamaged
	}
	return ErrWrongKey
}

func (f *File) cipher() string { return hex.EncodeToString(f.fields[fieldCipher]) }

func (f *File) checkCipher() error {
	size, known := ivSizes[f.cipher()]
	switch {
	case !known:
		return errors.New("the database's cipher is not AES-256, Twofish or ChaCha20; change it in the program that wrote it")
	case len(f.fields[fieldIV]) != size, f.Major < 4 && len(f.fields[fieldStartBytes]) == 0:
		return ErrDamaged
	}
	return nil
}

// decipher leaves a block cipher's padding on, since whatever it holds marks its own end.
func (f *File) decipher(derived, data []byte) ([]byte, error) {
	key, iv, out := sum256(f.fields[fieldMasterSeed], derived), f.fields[fieldIV], make([]byte, len(data))
	var block cipher.Block
	var err error
	switch f.cipher() {
	case cipherChaCha20:
		stream, err := chacha20.NewUnauthenticatedCipher(key, iv)
		if err != nil {
			return nil, ErrDamaged
		}
		stream.XORKeyStream(out, data)
		return out, nil
	case cipherTwofish:
		block, err = twofish.NewCipher(key)
	default:
		block, err = aes.NewCipher(key)
	}
	if err != nil || len(data)%block.BlockSize() != 0 {
		return nil, ErrDamaged
	}
	cipher.NewCBCDecrypter(block, iv).CryptBlocks(out, data)
	return out, nil
}

// decrypt3 opens KDBX 2 and 3, which encrypt a series of hashed blocks.
func (f *File) decrypt3(derived []byte) ([]byte, error) {
	start := f.fields[fieldStartBytes]
	plain, err := f.decipher(derived, f.body)
	if err != nil || len(plain) < len(start) {
		return nil, ErrDamaged
	}
	if !bytes.HasPrefix(plain, start) {
		return nil, ErrWrongKey
	}
	content, c := plain[:0], &cursor{rest: plain[len(start):]}
	for next := uint64(0); ; next++ {
		index, sum, block := c.number(4), c.take(sha256.Size), c.sized(4)
		switch {
		case c.short || index != next:
			return nil, ErrDamaged
		case len(block) == 0:
			return content, nil
		case !bytes.Equal(sum, sum256(block)):
			return nil, ErrDamaged
		}
		content = append(content, block...)
	}
}

// blockMAC is the key of KDBX 4's MACs, which are on the header and on each encrypted block.
type blockMAC [sha512.Size]byte

func (m blockMAC) sum(index uint64, parts ...[]byte) []byte {
	key := sha512.Sum512(append(binary.LittleEndian.AppendUint64(nil, index), m[:]...))
	h := hmac.New(sha256.New, key[:])
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)
}

func (m blockMAC) seals(tag []byte, index uint64, block []byte) bool {
	prefix := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, index), uint32(len(block)))
	return hmac.Equal(tag, m.sum(index, prefix, block))
}

// checkKey4 checks the MAC of KDBX 4's header, and returns what follows it.
func (f *File) checkKey4(derived []byte) (mac blockMAC, blocks []byte, err error) {
	mac = sha512.Sum512(slices.Concat(f.fields[fieldMasterSeed], derived, []byte{1}))
	c := &cursor{rest: f.body}
	c.take(sha256.Size) // Parse has checked this hash
	if tag := c.take(sha256.Size); c.short {
		return mac, nil, ErrDamaged
	} else if !hmac.Equal(tag, mac.sum(math.MaxUint64, f.header)) {
		return mac, nil, ErrWrongKey
	}
	return mac, c.rest, nil
}

// decrypt4 opens KDBX 4.
func (f *File) decrypt4(derived []byte) ([]byte, error) {
	mac, blocks, err := f.checkKey4(derived)
	if err != nil {
		return nil, err
	}
	c, sealed := &cursor{rest: blocks}, make([]byte, 0, len(blocks))
	for index := uint64(0); ; index++ {
		tag, block := c.take(sha256.Size), c.sized(4)
		if c.short || !mac.seals(tag, index, block) {
			return nil, ErrDamaged
		}
		if len(block) == 0 {
			return f.decipher(derived, sealed)
		}
		sealed = append(sealed, block...)
	}
}

// read unpacks and parses the decrypted content.
func (f *File) read(content []byte, limits Limits) (*Database, error) {
	var err error
	if littleEndian(f.fields[fieldCompression]) != 0 {
		if content, err = gunzip(content, limits.Size); err != nil {
			return nil, err
		}
	}
	return f.parse(content, limits)
}

// parse reads the unpacked content.
func (f *File) parse(content []byte, limits Limits) (*Database, error) {
	var err error
	inner := innerHeader{streamID: f.fields[fieldStreamID], streamKey: f.fields[fieldStreamKey], files: map[string][]byte{}}
	if f.Major == 4 {
		if content, err = inner.read(content, limits); err != nil {
			return nil, err
		}
	}
	stream, err := newStream(littleEndian(inner.streamID), inner.streamKey)
	if err != nil {
		return nil, err
	}
	db, err := parseXML(content, stream, inner.files, limits)
	if _, ok := errors.AsType[xmlError](err); ok {
		return nil, ErrDamaged // its line is in no file that the owner can see
	} else if err != nil {
		return nil, err
	}
	// Before KDBX 4 only this guards the header, in which a flipped bit can garble every password.
	if f.Major < 4 && db.HeaderHash != "" {
		if sum, _ := decodeBase64(db.HeaderHash); !bytes.Equal(sum, sum256(f.header)) {
			return nil, ErrDamaged
		}
	}
	return db, nil
}

// innerHeader is what KDBX 4 keeps between the encryption and the XML.
type innerHeader struct {
	streamID, streamKey []byte
	files               map[string][]byte // by their number, as the XML spells it
}

// The fields of the inner header.
const innerEnd, innerStreamID, innerStreamKey, innerFile = 0, 1, 2, 3

// read returns what follows the header.
func (h *innerHeader) read(content []byte, limits Limits) ([]byte, error) {
	for c := (&cursor{rest: content}); ; {
		id, value := c.number(1), c.sized(4)
		switch {
		case c.short, id == innerFile && len(value) == 0:
			return nil, ErrDamaged
		case id == innerEnd:
			return c.rest, nil
		case id == innerStreamID:
			h.streamID = value
		case id == innerStreamKey:
			h.streamKey = value
		case id == innerFile && len(h.files) == limits.Files:
			return nil, ErrTooBig
		case id == innerFile:
			h.files[strconv.Itoa(len(h.files))] = value[1:] // after a byte of flags
		}
	}
}

// gunzip measures before it keeps anything, so a bomb costs a second and no memory.
func gunzip(data []byte, limit int) ([]byte, error) {
	inflate := func(w io.Writer) (int64, error) {
		z, err := gzip.NewReader(bytes.NewReader(data))
		if err != nil {
			return 0, err
		}
		z.Multistream(false) // the cipher's padding follows
		return io.Copy(w, io.LimitReader(z, int64(limit)+1))
	}
	size, err := inflate(io.Discard)
	if size > int64(limit) {
		return nil, ErrTooBig
	}
	out := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if err == nil {
		_, err = inflate(out)
	}
	if err != nil {
		return nil, ErrDamaged
	}
	return out.Bytes(), nil
}
