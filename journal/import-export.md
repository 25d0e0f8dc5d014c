# Importing without losing anything

## The problem

People import once and then delete the old vault, so a value that is dropped or changed unseen is lost for good. The
products add keys and columns without notice: among our 26 sample exports, KeePassXC's CSV, LastPass's and Safari's each
come in two layouts.

## Take, and keep the rest

A struct per format is the usual way, and `encoding/json` then drops every key that the struct lacks. We did not build
that. An item is parsed into a generic object or row; each getter removes what it reads, and whatever remains becomes
custom fields. To lose something, the code has to name it, and most such places count it for a closing warning. An
unknown item type or a new column thus arrives complete, with plainer names.

The cost is memory and time. Reading alone, one run each, on a 32-core AMD EPYC that was busy with other work, with a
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

gokeepasslib does the cryptography. Reading its source showed what it leaves to the caller:

- It derives the key at whatever cost the header asks. Decoding once without credentials stops after the header, so we
  check the costs there, before prompting.
- It inflates without a limit. Its key derivation is private, so the choices were to write the container again or to
  stop it early. We do the second: when it has read the last byte, a hook clears the header's compression flag, so it
  decrypts, fails to parse, and leaves us the bytes. A 1.2 MB file that inflates to 1.2 GiB is refused in 0.32 s and 79
  MiB. This leans on the library's order of work; if that changes, every KDBX test fails.
- We guessed that `encoding/xml`'s limit of 10,000 levels was guard enough. It is safe but took 6 s to fail, as the
  library wraps the error again at each level. A first pass over the tokens now refuses at once. An uncompressed database
  still goes to the library's parser directly, after its password has been checked.

Our first version made a record of each group's notes. Two samples then had one entry more than KeePassXC shows, and a
count that does not match is the first thing that someone who is moving checks. The notes now go with the group's first
entry.

For export, opening the file proves little, since KeePassXC skips what it does not understand. The test has KeePassXC
edit one entry and save the whole file, and then compares the others, history and attachments included, with what went
in. KeePassXC needs a URI to give one-time codes, so a bare secret is written twice, as a URI and as it was; on import the
exact form wins only if the URI is unchanged.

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
