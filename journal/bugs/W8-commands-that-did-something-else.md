# Commands that lost a change, ignored a flag or stopped halfway

State: fixed

Cases: `W8-config-set-loses-a-setting`, `W8-probe-retires-every-server`, `W8-generate-words-ignores-flags`, `W8-documented-json-keys-are-absent`.

**Found by** model testers (cli, servers, leads; clients and connectors for `rm`). A reading found that server lists share the fault of the settings.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of several `config set` at once, some were lost. Of 16 `list add`, 5 were kept | Read, change and replace with no lock | `wholefile.Update`, for every command that changes either file | `obeying.txt`, `TestServersThatAreAddedAtOnceAreAllKept` |
| `list probe --retire` with no network retired every server | Retiring servers counted as answering | It counts those in service | `TestProbeCountsOnlyServersInService` |
| `generate --words` ignored `--no-symbols`, `--exclude` and the like | They were never passed on | They are refused together. Leaving words out would weaken the passphrase unseen | `obeying.txt` |
| Documented JSON keys were absent when empty | `omitempty` | They are always there | `obeying.txt` |
| `rm q q~ID` failed halfway, and `rm q q` removed both twins | Removing one twin renames the other | Every name is looked up first, and a twin is found again by its ID | `remove_many.txt` |

**Cost.** A hidden lock file stands beside the list or the settings while they change. In `mobile`, an empty list among the restored keys is `null`, where it was absent.
