# Importing without losing anything

**Decision.** Every value arrives as the other product showed it, or a warning names the record. Readers take what they know and keep
the rest as fields. A format is recognised by what its items hold. KDBX is read by our own code and written by a library.

## The problem

People import once and then delete the old vault, so a value that is dropped or changed unseen is lost for good. The
products add keys and columns without notice: among our 26 sample exports, KeePassXC's CSV, LastPass's and Safari's each
come in two layouts.

## Take, and keep the rest

A struct per format is the usual way, and `encoding/json` then drops every key that the struct lacks. We did not build
that. An item is parsed into a generic object or row; each getter removes what it reads, and whatever remains becomes
custom fields. To lose something, the code has to name it, and most such places count it for a closing warning. An
unknown item type or a new column thus arrives complete, with plainer names.

The cost is memory and time. Reading alone, with KDBX still read through a library,
one run each, on a 32-core AMD EPYC that was busy with other work, with a
user name, password and URL per entry:

| Entries | Chrome CSV | Bitwarden JSON | KDBX 4 (with Argon2id, 64 MiB) |
|---|---|---|---|
| 3,000 | 0.02 s, 13 MiB | 0.03 s, 16 MiB | 0.35 s, 134 MiB |
| 100,000 | 0.36 s, 87 MiB | 0.92 s, 320 MiB | 5.7 s, 476 MiB |

## Why not encoding/csv

It turns CR LF inside a quoted cell into LF, which changes a note in the Bitwarden sample. And it accepts a bare quote
in an unquoted password only under `LazyQuotes`, which also lets a file that was cut short end in one long cell. The
scanner that replaces it is 70 lines, and is fuzzed against it.

## Spreadsheets

We read 686 generated variants of the 12 CSV samples and one JSON sample: other separators, encodings, padding, header
spellings and so on. Many differ on purpose, such as by an added column, and the rest showed three faults of ours:

- With a space after each comma, every password gained a leading space, unseen. Trimming values is no cure, since
  passwords do start with spaces. Now one space is dropped only if the header has one after every separator, and a
  warning says so.
- `Otp Url` for `otpUrl` left the one-time code as a custom field. Names are now compared by letters and digits.
- Dates with a space for the `T`, or no colon in the offset, were kept as text.

A real round trip through Gnumeric and XLSX then left 10 of the 12 files reading the same. It respelled KeePassXC's dates
as `2017/11/18 18:50:13`, which we now read since the year comes first, and it dropped a CR from a note, which nobody
can see. We guess neither an encoding nor the order of day and month: a wrong guess changes a password or a date silently.

A row of totals or units under the header is imported as a record. It cannot be told from an entry without a password.

## KDBX

gokeepasslib still writes our exports, but we read the container ourselves (`internal/kdbx`), over the standard
library's and x/crypto's ciphers. We first read through the library, and worked around it three times:

- It derives the key at whatever cost the header asks, so we decoded once without credentials to check the costs.
- It inflates without a limit, so a hook cleared the header's compression flag after the last byte was read.
- It took 6 s to fail at `encoding/xml`'s limit of 10,000 levels, so a first pass over the tokens refused sooner.

Then a new database from kdbxweb was called damaged, for an empty `<MasterKeyChanged/>` that we never look at. Reading
KeePassXC's source beside the library's showed more of the kind: attachments inside the entry (KDBX 2), IDs of
attachments that are not numbers, key files with a lower-case hash. Mending the XML on its way to the library would have
been a fourth workaround, and would not have reached the header or the key file. In our reader every leaf of the XML is
text, and is parsed only where it is used. It also checks the header hash of KDBX 3, without which one flipped bit in the
stream key garbles every password of a file that still opens.

Reading our export of 100,000 logins took 6.0, 6.9 and 5.8 s (455 MiB), against 8.3, 8.9 and 8.8 s (487 to 585 MiB)
through the library, run in turn on a busy machine.

The tests write their own odd files. So that this writer and the reader cannot share a mistake, keepassxc-cli must open
each file too. Argon2 version 1.0 is still refused: KeePassXC has it through the C library, the Go libraries that we use
do not, and we write no primitives.

Our first version made a record of each group's notes. Two samples then had one entry more than KeePassXC shows, and a
count that does not match is the first thing that someone who is moving checks. The notes now go with the group's first
entry.

For export, opening the file proves little, since KeePassXC skips what it does not understand. The test has KeePassXC
edit one entry and save the whole file, and then compares the others, history and attachments included, with what went
in. KeePassXC needs a URI to give one-time codes, so a bare secret is written twice, as a URI and as it was; on import the
exact form wins only if the URI is unchanged.

## What the other product showed

**Detection.** We used to tell JSON by its top-level keys. Enpass has `items` and `folders` as Bitwarden does, so its
logins arrived without passwords, and Blur's `accounts` was read as an empty 1Password export. Both were reported as
successes. Now at least half of the items must have the product's shape. Requiring all would let one odd item disown an
export; requiring one would let it make one.

**Placeholders** are filled in for a whole value or not at all, since half a password looks like a password. KeePassXC
shows a dangling reference as nothing; we keep the text, which at least says what was meant. On export we only warn.
Moving the value behind `{S:name}` looked like an escape, as one KeePassXC source that we read does not expand the
result, but another does. Our own exports are told by their generator's name and read literally, so `a{URL}b`
comes back, from earlier releases' files too.

**LastPass's entities** depend on which of its programs wrote the file, and the file does not say. Keeping them and warning
left a password that is almost surely wrong, as a generated one rarely holds `&amp;`. So we decode unless a bare `&`
proves the file plain, keep the other form, and warn either way.

**Bitwarden's ZIP** numbers repeated titles among the items that have attachments, without recording which those are. Giving
the folder to the first such item would be right half the time, and put someone's recovery codes on another account the
other half. An unsure folder goes to `unclaimed files`, and each possible owner is named.

**One-time codes.** A URI goes to KeePassXC unchanged only if it matches a narrow pattern, and is otherwise respelled.
Respelling all would be simpler, but would drop the label and add a field to every ordinary record. KeePassXC prefers
`TOTP Seed` to `otp`, so a seed left by an import is exported under another name.

## The speed of an export

A profile of a JSON export of 30,000 records showed three steps in a row on one processor: replaying each record's
history, one CBOR frame for the whole vault, and `encoding/json`, whose indenting pass scans its own output byte by byte.
That one frame also failed at 2 GiB, less than a vault may hold: with 22 attachments of 100 MB the command said that its
host had stopped. It now writes them in 11 s.

Records are now read and spelled on every processor, a record of one change is not replayed, and entries cross the socket
in batches. Whole commands through an unlocked daemon on three cores of a shared machine, with the records of
`scripts/bench-cli`; in ms, three runs in turn, each the median of five, timed by a script that was not kept:

| | JSON, `02ce64b` | now | KDBX, `02ce64b` | now |
|---|---|---|---|---|
| 3,000 records | 63, 55, 49 | 29, 29, 26 | 280, 259, 240 | 261, 242, 223 |
| 30,000 records | 676, 677, 569 | 210, 239, 187 | 1,293, 1,243, 1,220 | 1,029, 982, 1,028 |
| 3,000 and a 20 MB attachment | 521, 512, 547 | 206, 190, 160 | 910, 782, 840 | 872, 837, 836 |

The JSON is the same byte for byte. Batches alone made the last row slower (560-736 ms against 465-513), so an
attachment's Base64 now goes straight to the file, past `encoding/json`.

KDBX gained little. At 30,000 records two thirds of the library's time is its XML encoder and a quarter is gzip, neither
of which a caller can reach. Going further means writing the container ourselves, which a command that is run once
when leaving does not repay.

## Words

Pairing codes and paper keys use the EFF's long list, from go-diceware, which builds it on first use (0.6 ms). BIP-39's
list has the advantage that four letters identify a word, but takes 12 words for 16 bytes with a 4-bit checksum, where
the EFF's takes 11 with a 14-bit one; and the same list serves for passphrases. A test pins its hash, because a paper key
must outlive any upgrade.

## Testing against real exports

The sample exports belong to other projects, so they are not in this repository. `TestSamples` is skipped unless `KEYSTEAD_IMPORT_SAMPLES`
names a folder of them, with a README that lists what each holds.

## Values that a file spells differently

Each of these gets a warning.

**KeePass placeholders.** KeePass replaces certain text in braces when it shows a value. `{USERNAME}` stands for a field
of the same entry, and a *reference* such as `{REF:P@T:mail}` for a field of another. Keystead has no such links, so
the field gets a copy of the value, and what was written goes in `password reference` or the like. The text is kept as
written if it leads nowhere or has no fixed value, like `{TOTP}` and `{DT_YEAR}`. So is every reference in a CSV file,
which lacks the entries' IDs: import the KDBX file instead. A placeholder for a password or a protected field is kept as written in a
title, URL or username, which Keystead shows openly. Earlier versions of an entry are always kept as written.

**Values joined with nothing escaped.** Bitwarden's CSV joins addresses with commas and custom fields with line breaks, and
LastPass joins the fields of a typed note. Where they can be split in more than one way, the whole text is also kept, in
`addresses` or `fields`.

**HTML entities.** Some LastPass exports write `&amp;` for `&`, `&lt;` for `<`, and so on. They are decoded, and the
file's text goes in `password as exported` or the like. If the file also has a bare `&`, it was not written that way,
and nothing is decoded.

**RoboForm's apostrophe.** RoboForm writes `'` before a value that starts like a formula. It is dropped, and the file's text
goes in `pwd as exported` or the like.

**The recycle bin in KeePassXC's CSV** is known only by its name, in any language that KeePassXC speaks. One that you
renamed arrives as an ordinary folder, and `import` says so for every such file. KDBX and XML mark the bin itself.

1Password's dates, which it stores as numbers, are spelled `2016-01-01` and `2022-06`. The IDs that a product uses inside its file, and does not show, are not kept.

## What becomes of a CSV file from a spreadsheet

Commas, semicolons or tabs, a byte order mark, UTF-16, empty rows, a title above the header, and moved or added columns
all read the same. A spreadsheet can also change values, and no importer can undo that, so use the product's own export
if you still have it.

| The file has | Then |
|---|---|
| a legacy encoding, such as Windows-1252 | an error names the line; save it as "CSV UTF-8" |
| a quoted value that never ends | an error names the line |
| `1.23457E+15` or `#NAME?` as a value | it is imported as it is, and a warning names the line and column |
| a date such as `01/02/2020` or `43832` | it is kept as text, with a warning |
| too many or too few values in a row | all are kept, with a warning |
| a last row with `Total` and numbers | it is skipped, with a warning; if it has a password it is kept, with a warning |
| `007` turned into `7` | this cannot be noticed |

## The fine points of an export

With `--force`, a JSON export or an attachment takes the old file's place without ever having a second name, so on Linux a kill leaves the
old file, the new one or neither, and no other plain text. On other systems and on memory sticks a killed write leaves a hidden `.keystead-` file, until
Keystead next writes to that folder.

`import` takes an export whatever the size of its attachments, up to what [a vault holds](../docs/spec/records.md#limits). Devices that add attachments apart can pass that; such a vault goes into two.
If its attachments do, or its text alone would pass the [limit](../docs/use/import-export.md#limits), `export` fails before it writes
anything. Near the limit for text it finds out by a trial import, which takes the time and memory of a dry run. `--split` writes
`vault.kdbx`, `vault.2.kdbx` and so on, each of at most 1 GiB; import each, in that order. A record that is too large for one file comes back as
several, `videos` and `videos (2)`, each with some of its attachments and history. A part with further history already has its number in the file.

**KDBX 4.0** uses ChaCha20 and Argon2id (64 MiB, 3 passes). Further URLs, one-time codes, tags and expiry go where
KeePassXC looks for them, other fields are protected attributes, and the trash is the recycle bin. A field whose name
means something else to KeePass, such as `Title`, is written as `keystead:Title`. A path that groups and a
title spell badly, such as `https://a.example/`, is also kept in the entry's custom data, for `import`.
Groups nest 64 deep at most, and the last is named for all deeper folders.
A one-time-code key that KeePassXC would misread is respelled for it, and its exact text goes in `keystead:totp`.
Imported `TimeOtp-` fields that no longer match `totp`, or whose `totp` was removed, get the prefix `keystead:` too, so that KeePass 2 gives no old codes.

Before writing, `export` says which of these applies:

- Times are cut to whole seconds.
- KeePass shows archived records among the others.
- KeePass alters a value that is not UTF-8.
- KeePassXC cuts a value at a zero byte, and drops a byte order mark (U+FEFF) that begins one.
- KeePass takes part of a value, as in `a{URL}b`, for a placeholder. The stored value is exact, and `import` reads it back.
- KeePassXC can get one-time codes of 10 digits wrong.
