package browser

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"

	"golang.org/x/crypto/curve25519"
	"golang.org/x/crypto/nacl/box"

	"keystead.example/keystead/internal/app/ops"
)

const (
	// maxMessage is the most that a browser takes from a host. It also bounds a request, whose largest part is one password.
	maxMessage = 1 << 20
	// claimedVersion is the release of KeePassXC whose protocol this is. The extension turns its features on by it.
	claimedVersion = "2.7.10"

	keySize   = 32
	nonceSize = 24
)

// A refusal is an error with one of the protocol's codes. The extension shows the text in its popup.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

const (
	codeLocked = 1
	codeDenied = 6
)

var (
	errLocked      = refusal{codeLocked, "Keystead is locked: run `keystead unlock`"}
	errNoDaemon    = refusal{codeLocked, "Keystead's daemon is not running: run `keystead daemon`"}
	errOldDaemon   = refusal{codeLocked, "Keystead's daemon is from another version: restart it"}
	errUnreadable  = refusal{4, "Keystead cannot read the request"}
	errDeclined    = refusal{codeDenied, "This browser was not approved"}
	errNotGiven    = refusal{codeDenied, "Keystead has not given that login to this browser: load the page again"}
	errNotText     = refusal{codeDenied, "Keystead saved nothing: the login has a broken character"}
	errNotApproved = refusal{8, "This browser is not approved: click Connect, then run `keystead browser approve`"}
	errKeys        = refusal{9, "Keystead cannot read the extension's key"}
	errAction      = refusal{12, "Keystead does not offer that"}
	errNoLogins    = refusal{15, "Keystead has no login for this site"}
)

// readMessage returns the next message: a length in the machine's byte order, and that much JSON.
// One that is too long is passed over and comes back empty, so that no page can end the host with a long password.
func readMessage(r io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.NativeEndian, &size); err != nil {
		return nil, err
	}
	if size > maxMessage {
		_, err := io.CopyN(io.Discard, r, int64(size))
		return nil, err
	}
	body := make([]byte, size)
	_, err := io.ReadFull(r, body)
	return body, err
}

func writeMessage(w io.Writer, message any) error {
	body, err := json.Marshal(message)
	if err == nil {
		_, err = w.Write(append(binary.NativeEndian.AppendUint32(nil, uint32(len(body))), body...))
	}
	return err
}

// envelope is the part of a request that is not sealed.
type envelope struct {
	Action    string `json:"action"`
	RequestID string `json:"requestID"`
	Nonce     []byte `json:"nonce"`
	Message   []byte `json:"message"`
	PublicKey []byte `json:"publicKey"`
	// TriggerUnlock is "true" if the owner has clicked, and not just a page has loaded.
	TriggerUnlock string `json:"triggerUnlock"`
}

// maxLabel bounds the parts of an envelope that its reply repeats.
const maxLabel = 100

// parseEnvelope returns what it could read also with an error, since the extension finds a reply by its action.
func parseEnvelope(body []byte) (envelope, error) {
	var e envelope
	err := json.Unmarshal(body, &e)
	if len(e.Action) > maxLabel || len(e.RequestID) > maxLabel {
		return envelope{}, errUnreadable
	}
	if err != nil || len(e.Nonce) != nonceSize {
		return e, errUnreadable
	}
	return e, nil
}

// request is the sealed part. Each action uses a few of the fields.
type request struct {
	Action string `json:"action"`
	// IDKey is the key of a browser that asks for approval. Later it comes as Key, or among Keys with those for other vaults.
	IDKey []byte `json:"idKey"`
	Key   []byte `json:"key"`
	Keys  []struct {
		Key []byte `json:"key"`
	} `json:"keys"`
	URL       string `json:"url"`
	HTTPAuth  string `json:"httpAuth"` // "true" if no form asks, but HTTP itself
	UUID      string `json:"uuid"`
	Login     string `json:"login"`
	Password  string `json:"password"`
	GroupUUID string `json:"groupUuid"`
	GroupName string `json:"groupName"`
	// Origin is the page that asks for a passkey, by the browser's word. Options are that page's own.
	Origin  string          `json:"origin"`
	Options json.RawMessage `json:"publicKey"`
}

// fields are the contents of a reply.
type fields map[string]any

// replyNonce is the request's plus one, as a little-endian number.
func (e envelope) replyNonce() *[nonceSize]byte {
	nonce := [nonceSize]byte(e.Nonce)
	for i := range nonce {
		if nonce[i]++; nonce[i] != 0 {
			break
		}
	}
	return &nonce
}

// succeed adds what every reply but a refusal has. The extension wants "true" as a string.
func (e envelope) succeed(reply fields) fields {
	reply["nonce"], reply["version"], reply["success"] = e.replyNonce()[:], claimedVersion, "true"
	return reply
}

// refuse returns the reply for an error. It is not sealed, and the extension knows it by its having no nonce.
func (e envelope) refuse(err error) fields {
	r, ok := errors.AsType[refusal](err)
	if !ok {
		r = refusal{codeDenied, "Keystead: " + err.Error()}
	}
	reply := fields{"action": e.Action, "errorCode": r.code, "error": r.text}
	if e.RequestID != "" {
		reply["requestID"] = e.RequestID
	}
	return reply
}

// A sealer is the key of the NaCl boxes between the host and the extension.
type sealer [keySize]byte

// swapKeys answers the request that begins a connection.
func swapKeys(e envelope) (*sealer, fields, error) {
	public, private, err := box.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if _, err := curve25519.X25519(private[:], e.PublicKey); err != nil { // Precompute would panic at a key of low order.
		return nil, nil, errKeys
	}
	var shared [keySize]byte
	box.Precompute(&shared, (*[keySize]byte)(e.PublicKey), private)
	return (*sealer)(&shared), e.succeed(fields{"action": e.Action, "publicKey": public[:]}), nil
}

func (s *sealer) open(e envelope) (request, error) {
	var r request
	plain, ok := box.OpenAfterPrecomputation(nil, e.Message, (*[nonceSize]byte)(e.Nonce), (*[keySize]byte)(s))
	if !ok || json.Unmarshal(plain, &r) != nil || r.Action != e.Action {
		return request{}, errUnreadable
	}
	if r.Action == "set-login" && ops.CheckUnicode(string(plain)) != nil {
		return request{}, errNotText
	}
	return r, nil
}

func (s *sealer) seal(e envelope, reply fields) fields {
	plain, err := json.Marshal(e.succeed(reply))
	if err != nil {
		return e.refuse(err)
	}
	nonce := e.replyNonce()
	return fields{"action": e.Action, "nonce": nonce[:], "message": box.SealAfterPrecomputation(nil, plain, nonce, (*[keySize]byte)(s))}
}
