# `search` matched inside imported private keys

State: fixed

**Found by** the author of passkeys, for the JSON of another product's passkey. A model tester showed it with the real programs, and the same for a second passkey and an SSH key from Bitwarden.

**How it shows.** A search for part of the key lists its record. So the key can be had a few letters at a time, but for case, without being revealed.

**Cause.** Search skipped one field, by KeePassXC's name for it. Imports keep keys under many names.

**Fix.** It skips every field with `passkey` in its name, but KeePassXC's site and account. In any other field it skips a block that is labelled `PRIVATE KEY`, and reads the text around it.

Other hidden fields [were spared later](search-and-listings-give-away-hidden-values.md).

**Test.** `TestSearchSkipsPrivateKeys` failed before.
