# A volunteer can bound the bill

**Decision.** Sizes and rates take units. A server looks at its token file and deny list every second. `keystead-server both` runs a relay and a mailbox
in one process. `--servers` takes an https address, which may end in the publisher's key.

## The problem
A model that played a volunteer found that the lowest rate limit was 1 MiB a second, or 2.7 TB a month; `0.25` and `500k` were refused. No address could be
banned, and withdrawing a token took a restart. A household needed two servers and two more commands for its list. Nothing here was timed.

## Options
| Question | Taken | Not taken |
|---|---|---|
| A number without a unit | MiB, so that existing command lines mean the same | Bytes, as most tools have it |
| `8Mb` | Refused | Either guess is eight times off for somebody |
| A month's traffic | `200GB/month` is a steady 74,671 B a second. A large attachment is then slow even on an idle server | A cap that can be spent at full speed, announced so that vaults move in time. It needs a count on disk and a new message, and [came later](monthly-cap.md) |
| When to reload | When a file has changed, and is the same at two looks in a row, so that half a token file shuts nobody out | SIGHUP: Windows has none, and a ban that nobody signalled silently does nothing |
| An invalid or empty file | Keep what is in force, and log it | Exiting cuts everybody off, and no tokens would open a private server to all |
| Both roles | One process, two keys and ports, so that either can move later with its folder | Two child processes, as `cluster` has: twice the runtime on a small host |
| Trust in a list's address | The web's certificates, once; or only the publisher, with `#KEY` | Demanding the key: it usually comes from the same web page. Plain http: anyone on the path could choose a vault's publisher for good |

A false list can watch and withhold, but cannot read or change a vault, which is why trusting the site once is enough.
