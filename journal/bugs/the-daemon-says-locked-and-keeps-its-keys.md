# The daemon said "locked", kept its keys, and paired a newcomer

State: fixed

**Found by** a model tester, on the real programs. Cases: `lock-leaves-the-vault-open-to-a-waiting-command` and `auto-lock-keeps-secrets-beside-a-waiting-invite`.

**How it showed.** `lock` exited 0 beside an `invite --yes` that had been given the passphrase. Five seconds later the records were in memory, and a new device was paired.
After auto-lock, an `invite` at its question kept them there for good. So did an open `edit`, a `purge` that asked, and `attach` from a stalled pipe.

**Cause.** The keyring counted two kinds of user and could end neither. Sessions that had given the passphrase were left alone by both locks.
Running calls were waited for by auto-lock with no limit, also when they were waiting for a person.

**Fix.** Both counters became one thing, a hold, which can be revoked (`daemon/hold.go`).

- `lock` revokes every hold: idle ones at once, running calls after their 3 s.
- A hold that has waited for its client or for a person as long as the auto-lock time, and at least 10 s, is revoked. Time that the daemon spends working does not count, and each piece of input starts the wait again.
- Revoking withdraws an invitation, ends a wait for input, and cuts off an export that is not being read, since its entries are as good as the keys.
- Before a command uses a passphrase that it remembers, or writes an export that it has read, it asks the daemon whether there has been a lock since. Otherwise whoever came to the terminal could answer a waiting question.

**What failed.** At first a command forgot its passphrase when its connection's hold was revoked. A second model tester showed that `edit`, `export` and `paper-key replace` close that connection before they wait,
and that `passphrase change` had no hold yet. Three of those gave the next person the whole vault.
The second try asked the daemon for the time of its last lock. A third tester stopped or restarted the daemon, which forgot it. The daemon now has a random word that is new at each start and lock, and any other word counts as a lock.
That try also read a passphrase file again, which emptied a pipe and called the passphrase wrong. Only a typed passphrase is forgotten.

**Not taken.** Having `status` say "unlocked" while any hold lasts: clients read that as "no passphrase needed".
A short fixed grace after auto-lock: a pipe whose program thinks for a minute would fail whenever that minute happened to cross it.

**Tests.** `daemon/hold_test.go`: an invitation, a stalled pipe, an unread export and an idle session, under both locks, with and without a passphrase of their own. `TestAWaitingCommandAsksAgainAfterALock` has five commands at a terminal. `TestALockOutlastsItsDaemon` and `TestAPipedPassphraseOutlastsALock` have the last two faults.

**Cost.** An invitation now ends at the auto-lock time, if that is under its ten minutes. A command that is blocked at a question or a pipe learns of the lock, and exits 3, only when that ends.
