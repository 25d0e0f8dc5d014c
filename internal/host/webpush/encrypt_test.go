package webpush

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func unbase(text string) []byte { return must(base64.RawURLEncoding.DecodeString(text)) }

func newReceiver(endpoint string) (Receiver, *Subscription) {
	r := Receiver{Key: must(ecdh.P256().GenerateKey(rand.Reader))}
	rand.Read(r.Auth[:])
	signer := must(ecdh.P256().GenerateKey(rand.Reader))
	return r, &Subscription{Endpoint: endpoint, Key: r.Key.PublicKey().Bytes(), Auth: r.Auth[:], Signer: signer.Bytes()}
}

// The example of RFC 8291, section 5.
var (
	rfcReceiver = Receiver{
		Key:  must(ecdh.P256().NewPrivateKey(unbase("q1dXpw3UpT5VOmu_cf_v6ih07Aems3njxI-JWgLcM94"))),
		Auth: [AuthSize]byte(unbase("BTBZMqHH6r4Tts7J_aSIgg")),
	}
	rfcBody = unbase("DGv6ra1nlYgDCS1FRnbzlwAAEABBBP4z9KsN6nGRTbVYI_c7VJSPQTBtkgcy27mlmlMoZIIgDll6e3vCYLocInmYWAmS6TlzAC8wEqKK6PBru3jl7A_" +
		"yl95bQpu6cVPTpK4Mqgkf1CXztLVBSt2Ks3oZwbuwXPXLWyouBWLVWGNWQexSgSxsj_Qulcy4a-fN")
)

const rfcMessage = "When I grow up, I want to be a watermelon"

func TestTheRFCsExample(t *testing.T) {
	sender := must(ecdh.P256().NewPrivateKey(unbase("yfWPiYE-n46HLnH0KqZOF1fJJU3MYrct3AELtAQ-oRw")))
	to := &Subscription{Key: rfcReceiver.Key.PublicKey().Bytes(), Auth: rfcReceiver.Auth[:]}
	body, err := encrypt(to, []byte(rfcMessage), len(rfcBody), sender, unbase("DGv6ra1nlYgDCS1FRnbzlw"))
	if err != nil || !bytes.Equal(body, rfcBody) {
		t.Errorf("encrypted to %x (%v)", body, err)
	}
	if message, err := rfcReceiver.Decrypt(rfcBody); err != nil || string(message) != rfcMessage {
		t.Errorf("decrypted to %q (%v)", message, err)
	}
}

func TestEveryBodyHasOneSizeAndDecrypts(t *testing.T) {
	r, to := newReceiver("")
	property.Check(t, func(t *rapid.T) {
		// These are the bytes that padding is made of.
		message := rapid.SliceOfN(rapid.ByteRange(0, lastRecord), 0, MaxMessage).Draw(t, "message")
		body := must(Encrypt(to, message, BodySize))
		if got, err := r.Decrypt(body); len(body) != BodySize || err != nil || !bytes.Equal(got, message) {
			t.Fatalf("%d bytes decrypt to %x (%v)", len(body), got, err)
		}
	})
	if _, err := Encrypt(to, make([]byte, MaxMessage+1), BodySize); err == nil {
		t.Error("an oversized message was encrypted")
	}
}

func FuzzDecrypt(f *testing.F) {
	f.Add(rfcBody)
	f.Add(rfcBody[:bodyOverhead])
	f.Fuzz(func(t *testing.T, body []byte) {
		if message, err := rfcReceiver.Decrypt(body); err == nil && string(message) != rfcMessage {
			t.Fatalf("a forged body decrypts to %q", message)
		}
	})
}

// crossCheck decrypts our bodies with npm's http_ece, encrypts what it finds again, and verifies our signature.
const crossCheck = `
const ece = require("http_ece"), crypto = require("crypto"), bytes = text => Buffer.from(text, "base64");
const job = JSON.parse(require("fs").readFileSync(0)), authSecret = bytes(job.Auth);
const receiver = crypto.createECDH("prime256v1"), sender = crypto.createECDH("prime256v1");
receiver.setPrivateKey(bytes(job.Key));
sender.generateKeys();
const [, signed, signature, k] = job.Authorization.match(/^vapid t=(.+)\.(.+), k=(.+)$/);
const key = {kty: "EC", crv: "P-256", x: bytes(k).toString("base64url", 1, 33), y: bytes(k).toString("base64url", 33)};
console.log(JSON.stringify({
  Signed: crypto.verify("sha256", Buffer.from(signed), {key, format: "jwk", dsaEncoding: "ieee-p1363"}, bytes(signature)),
  Audience: JSON.parse(bytes(signed.split(".")[1])).aud,
  Bodies: job.Bodies.map((body, pad) => {
    const message = ece.decrypt(bytes(body), {version: "aes128gcm", privateKey: receiver, authSecret});
    const to = {version: "aes128gcm", privateKey: sender, dh: receiver.getPublicKey(), authSecret, pad};
    return ece.encrypt(message, to).toString("base64");
  }),
}));`

func TestAnIndependentImplementationAgrees(t *testing.T) {
	if err := exec.CommandContext(t.Context(), "node", "-e", `require("http_ece")`).Run(); err != nil {
		const needs = "needs node, and npm's http_ece on NODE_PATH"
		// With "require", a skip cannot pass for a success. It is off because few machines have the tool. Set it
		// where the test must run, as CI does. Nothing was measured. Nearest entry: journal/push.md.
		if os.Getenv("KEYSTEAD_PUSH_TOOLS") == "require" {
			t.Fatal(needs)
		}
		t.Skip(needs)
	}
	r, to := newReceiver("https://Push.example.org:443/secret")
	var messages, bodies [][]byte
	for _, size := range []int{1, 100, MaxMessage} {
		message := make([]byte, size)
		rand.Read(message)
		messages, bodies = append(messages, message), append(bodies, must(Encrypt(to, message, BodySize)))
	}
	authorization := must(newRequest(t.Context(), to, "", nil)).Header.Get("Authorization")
	node := exec.CommandContext(t.Context(), "node", "-e", crossCheck)
	node.Stderr = t.Output()
	node.Stdin = bytes.NewReader(must(json.Marshal(map[string]any{
		"Key": r.Key.Bytes(), "Auth": r.Auth[:], "Bodies": bodies, "Authorization": authorization,
	})))
	var answer struct {
		Signed   bool
		Audience string
		Bodies   [][]byte
	}
	if err := json.Unmarshal(must(node.Output()), &answer); err != nil || len(answer.Bodies) != len(bodies) {
		t.Fatalf("%d bodies came back (%v)", len(answer.Bodies), err)
	}
	if !answer.Signed || answer.Audience != "https://push.example.org" {
		t.Errorf("signed: %v, for %q", answer.Signed, answer.Audience)
	}
	for i, body := range answer.Bodies {
		if got, err := r.Decrypt(body); err != nil || !bytes.Equal(got, messages[i]) {
			t.Errorf("a message of %d bytes came back as %d (%v)", len(messages[i]), len(got), err)
		}
	}
}
