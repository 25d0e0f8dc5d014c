package importer

import (
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/app/passkey"
)

// passkeyKeys has a product's names for the parts of a passkey. It writes the last two in base64url.
type passkeyKeys struct{ party, user, id, handle, private string }

// takePasskey moves a passkey from o into the fields that a browser uses, and keeps the rest of o beside them.
// It leaves o as it is, and reports false, if the passkey could not be used or the item has one.
func (it *item) takePasskey(o object, keys passkeyKeys, readID func(string) (passkey.Bytes, error)) bool {
	p := passkey.Parts{Party: o.peek(keys.party), User: o.peek(keys.user)}
	var badID, badHandle, badKey error
	p.ID, badID = readID(o.peek(keys.id))
	p.Handle, badHandle = base64URL(o.peek(keys.handle))
	p.PKCS8, badKey = base64URL(o.peek(keys.private))
	fields := p.Fields()
	if _, unusable := passkey.Read(fields); errors.Join(badID, badHandle, badKey, unusable) != nil {
		return false
	}
	for name := range fields {
		if it.fieldNames[name] > 0 {
			return false
		}
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		it.add(name, fields[name])
	}
	for _, key := range []string{keys.party, keys.user, keys.id, keys.handle, keys.private} {
		o.text(key)
	}
	if len(o) > 0 {
		it.add("passkey details", compact(o))
	}
	clear(o)
	return true
}

func base64URL(text string) (b passkey.Bytes, _ error) {
	err := b.UnmarshalText([]byte(text))
	return b, err
}

// passkeys keeps each passkey whole, as the JSON that the product wrote.
func (it *item) passkeys(o object, key string) {
	for _, p := range o.children(key) {
		it.keepPasskey(p)
	}
}

func (it *item) keepPasskey(o object) {
	stored := it.custom("passkey", compact(o))
	if clear(o); it.Fields[passkey.FieldParty] != "" { // Otherwise checkPasskey says so.
		it.unusablePasskey(stored)
	}
}

func (it *item) unusablePasskey(field string) {
	it.doubt("a passkey is kept in the field %q, but Keystead cannot sign in with it", field)
}

// bitwardenPasskeys makes the first usable, which is the only one that Bitwarden uses.
func (it *item) bitwardenPasskeys(login object) {
	for _, o := range login.children("fido2Credentials") {
		count := o.peek("counter")
		if !it.takePasskey(o, passkeyKeys{"rpId", "userName", "credentialId", "userHandle", "keyValue"}, bitwardenPasskeyID) {
			it.keepPasskey(o)
		} else if count != "" && count != "0" {
			it.doubt("its passkey counted its uses and Keystead does not, so the site may refuse it; try it before you leave Bitwarden")
		}
	}
}

// bitwardenPasskeyID reads the UUID of a passkey that Bitwarden made, or the ID of one that it imported.
func bitwardenPasskeyID(text string) (passkey.Bytes, error) {
	if encoded, imported := strings.CutPrefix(text, "b64."); imported {
		return base64URL(encoded)
	}
	return hex.DecodeString(strings.ReplaceAll(text, "-", ""))
}

// checkPasskey goes by the names of the fields, so that it also notices a passkey that came
// as custom fields, or under a key that a product adds later. Only a whole one in KeePassXC's fields can be used.
func (it *item) checkPasskey() {
	if _, err := passkey.Read(it.Fields); err == nil {
		// No default suits all: KeePassXC before 2.7.12 told sites no, and other programs that leave the field out said yes.
		if it.Fields[passkey.FieldEligible] == "" {
			it.doubt("its passkey does not say whether it can be backed up; if the site refuses it, as some do with one from KeePassXC before 2.7.12, set the field %s to 0", passkey.FieldEligible)
		}
		return
	}
	var names []string
	for name, value := range it.Fields {
		if value != "" && passkey.MayBeIn(name) {
			names = append(names, name)
		}
	}
	if names != nil {
		it.unusablePasskey(slices.Min(names))
	}
}
