# One table of operations, and one of errors

**Decision.** `internal/app/ops` has each operation once: its name, its input and result, and what a host must do around it. It runs through a
daemon's client or on a vault in the same process, with Go values or by name with JSON. The table that gives errors their codes also says which cross the socket.

## The problem
The daemon had its own list of operations, bound to its sessions. `mobile` had the JSON shapes and the strict reader of JSON. A local page needs
both, and could use neither. The daemon also listed errors by position, and lacked four: `ErrNoLocks`, `ErrPartial`, `ErrSigner` and `ErrNoAnswer`.

## Options
Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Generate `mobile` from the table | No. Its wrappers were mostly one line already. The rest is parameter names and comments for apps, which would move into the generator's input |
| Send every call of `mobile` by name, as JSON | No. A string that is not UTF-8 would be altered on the way, and a passphrase copied |
| **Chosen:** `mobile` uses the table for JSON, and calls the library for the rest | The table's `Sync` stays connected, and its `Renew` wipes the passphrase. An app expects neither |
| A mark in each row for "puts off auto-lock" | No. `Logins` is use when git asks, and is not when a browser does. So it follows from needing keys, and a caller opts out with `Peek` |
| Choose a JSON shape by the result's type | No. `Logins` and `List` both return records, and only the first says `may_be_outdated` |
| Put the table of errors in `ops` | No. The library's `ErrorCode` needs it, and `ops` imports the library |
| Send only an error's first code over the socket | No. One error can be both `maybe-saved` and `no-space` |
| **Chosen:** the library yields its table (`ErrorCodes`), and the socket carries every code that matches | `timeout` and `canceled` stay behind, since the host's context is not the caller's |

The lock, events, approvals, the invitation, the export's batches and the proxy need a host, so `daemon` adds them to the table.
The command's hints stay a list of their own: they are wording, and an error needs none. The socket's protocol went to version 3, for the codes.

## Lines, without tests
| | Before | After |
|---|---|---|
| `ops` | 0 | 559 |
| `daemon` | 2,210 | 1,924 |
| `mobile` | 976 | 770 |
| `cli`, `browser`, `codes.go` | 8,177 | 8,201 |
| All | 11,363 | 11,454 |

**We expected fewer lines, and got 91 more.** An earlier review by a model guessed that 300 lines of wrappers would go. But the three lists repeated
names, and hardly any logic. Two kinds of caller, and calls by name, cost more than shorter rows saved. The gain is that the next client writes no list.

The old and the new `mobile` were each given 900 calls on one vault, locked and unlocked, most with bad input. Results and errors were the same,
with the package names in `encoding/json`'s messages masked.
