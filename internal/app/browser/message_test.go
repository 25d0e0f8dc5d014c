package browser

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"testing"

	"golang.org/x/crypto/nacl/box"
)

// FuzzMessages gives the decoder a stream of messages, and each message also as the contents of a box.
func FuzzMessages(f *testing.F) {
	const nonce, key = `"nonce":"////////////////////////////////"`, `"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="`
	for _, body := range []string{
		`{"action":"change-public-keys","publicKey":` + key + `,` + nonce + `}`,
		`{"action":"get-logins","url":"https://a.example","keys":[{"id":"a","key":` + key + `}],"message":"AAAA",` + nonce + `}`,
		`{"action":"set-login","uuid":"0","login":"\ud800","password":"x","requestID":"1",` + nonce + `}`,
	} {
		f.Add(append(binary.NativeEndian.AppendUint32(nil, uint32(len(body))), body...))
	}
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, '{'})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var s sealer
		for in := bytes.NewReader(stream); ; {
			body, err := readMessage(in)
			if err != nil {
				return
			}
			e, err := parseEnvelope(body)
			if refused, _ := json.Marshal(e.refuse(errUnreadable)); len(refused) > 2000 {
				t.Fatalf("a refusal of %d bytes", len(refused))
			}
			if err != nil {
				continue
			}
			if _, reply, err := swapKeys(e); err == nil && !bytes.Equal(reply["nonce"].([]byte), plusOne(e.Nonce)) {
				t.Fatalf("the nonce %x is answered with %x", e.Nonce, reply["nonce"])
			}
			if _, err := s.open(e); err == nil {
				t.Fatal("opened what nobody sealed")
			}
			e.Message = box.SealAfterPrecomputation(nil, body, (*[nonceSize]byte)(e.Nonce), (*[keySize]byte)(&s))
			if _, err := s.open(e); err != nil {
				continue
			}
			e.Action += "x"
			if _, err := s.open(e); err == nil {
				t.Fatal("a request passed for another action")
			}
		}
	})
}
