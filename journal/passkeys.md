# Passkeys in the browser's host

An import kept KeePassXC's passkeys, and nothing could sign in with them. An earlier trial by a model had shown that the extension needs only two more actions.
The extension passes on a page's options and its origin, and little else. So the host has to be both WebAuthn's client, which decides who may speak for a domain, and its authenticator.
`internal/app/passkey` is those two with no I/O. In `browser`, `ceremony.go` has the wait for the owner and `passkeys.go` the records. The extension's source was read for its messages, and none was copied.

## Choices

These were decided by reasoning. Only the chosen side of each was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Presence | the daemon's queue of approvals, for each use | A click in the page: any script can call `credentials.get`, and the extension asks nobody |
| Verification | the daemon notes a right passphrase on a connection, and spends it on that connection's next answer | "The vault is unlocked": that may be hours old. A flag in the answer: each client would have to get it right |
| A site that only prefers verification | ask where there is a terminal, and else say truly that there was none | Never asking: it is the default, and a site may check the flag all the same |
| Finding the keys | by the relying party's field, going through all records | The index of addresses: an edit of `url` would hide a key. The wait for a person follows anyway. It was not timed |
| Several accounts | one request with options | A request each: they would fill the queue of 16 |
| A record in doubt | listed with its mark, and used only if named | Refusing: a device that is behind would lock its owner out, and a wrong signature costs only a failed sign-in |
| A second passkey for one account | a new record | Replacing, as WebAuthn has an authenticator do: the host never hears whether the site took the new one |
| Its path | a random suffix | Counting up, as logins do: two devices that are apart would take one path, and both keys would be in doubt |
| "Backed up" | whether a peer holds the record, after waiting up to a second | Always yes: a site may then offer to drop the password while the key is on one disk |
| The count of uses | 0 | Counting: each sign-in would be an edit, and two devices would conflict |
| Refusals | sealed, like answers | Open, as for logins: the extension gives those to the oldest request of that action, which may be another tab's |

A record with a passkey has an address and a name, so it would have been offered as a login with no password, and ended one-click filling for its site. Such records are left out of lookups.
Search matched the private key at first, which would have given it away a few letters at a time, but for case. The test for that failed until the field was skipped. [Imported keys](bugs/S4-search-matches-private-keys.md) had the same fault.

## What was run

Extension 1.10.5.1, from its source, ran in Firefox ESR against two paired daemons. `@simplewebauthn/server` 14.0.3 accepted a registration and a sign-in for each of ES256, EdDSA and RS256 with verification
required, and a pair for ES256 without it. With the peer online, the three were reported as backed up at registration. Another site was refused without asking the owner.
That run is not in CI, whose extension has no passkeys. CI checks the bytes against the standards, and drives the host, the command and the page.

A private key came back byte for byte from an export that `keepassxc-cli` had edited and saved. The decoders of requests and of stored keys were fuzzed for 40 s each, 1.1 million inputs together, with no find.

Not run: Chromium, any public site, and a passkey that KeePassXC made or used. Debian 12's KeePassXC is 2.7.4, which has none. The fields' names were checked against other programs that read them.

## Passkeys from other products

In a trial by a model, 0 of Bitwarden's 12 passkeys signed in: an import kept each as JSON. It now spells them in KeePassXC's fields. Teaching the host to read each product's JSON was the other option. That would have served records of 0.7.0 with no second import, but a KDBX export would not have carried them.

Bitwarden's source gave the details. An ID is a UUID's 16 bytes, or base64url after `b64.` for a key that it imported. It has told sites that each key can be backed up. It uses only an item's first passkey, and it counts uses only if the count is above 0 already. Keystead always says 0, so `import` warns of such a key.

`TestImportedPasskeysSignIn` has go-webauthn 0.18.0 ask for a sign-in, with verification required, and judge the host's answer. It does so for both of Bitwarden's kinds of ID and for the Credential Exchange Format, before and after a second import replaces the key, and a signature by another key must fail.
The files are written by the test, after those sources. No real export was at hand.

## Where this falls short

- Nothing tells the owner that a request waits, unless the page was open.
- The extension does not say when a page gives up. Approving after that saves a passkey that no site knows.
- A site learnt without the owner's consent that the vault had no passkey for it, or an excluded one. That is [fixed](bugs/passkeys-depart-from-webauthn.md).
- `audit` does not list passkeys that a removed device could read.

## The rules in full

Each time a site makes or uses one, it waits up to two minutes for you. Answer in its window, or run `keystead browser approve`, or answer under Review on [the page](../docs/use/page.md).
Both name the site. If several passkeys fit, or one has a mark of doubt, the command lists them and needs `--passkey PATH`.
A lock ends the wait, and so does a newer request from the same site. Nothing is signed if the record has changed meanwhile.

- A passkey serves only the domain that it was made for, and its subdomains, over https or on `localhost`. A public suffix, such as `github.io`, cannot have one for the sites below it. The record's `url` plays no part.
- A new one is always a new record, `web/DOMAIN/USER (passkey-XXXX)`. Delete one that the site no longer knows. **While it is local-only, keep another way to sign in.**
- It is ES256, EdDSA or RS256, in KeePassXC's `KPEX_PASSKEY_*` fields, so a KDBX file carries it either way. The private key is hidden, and `search` skips it.
- Every device that can read the vault has the key. After one is stolen, replace your passkeys at their sites: `audit` lists only passwords.

| A site is told that | When |
|---|---|
| you were present | always, since you approved. Any program that runs as you can approve while the daemon is unlocked |
| you were verified | the passphrase was given for this request, typed or in `KEYSTEAD_PASSPHRASE_FILE`. The command asks unless the site discourages it; the page always asks |
| the key can be backed up | unless an imported key's record says otherwise |
| it is backed up | another device is known to hold the record |
| its count of uses is 0 | always |
