# A second import leaves the dead password current, and brings back deleted logins

State: fixed

**Found by** a model, with the real programs.

**How it showed.** After a password was changed in the old product and exported again, the new one went to `Bank (2)`, and `get Bank` gave the old with exit 0. A login that had been deleted here was added and filled in again, with no word. An entry that an earlier release had read differently was added twice.

**Cause.** An import knew a record only by all its contents, and the trash did not count.

**Fix.** [A later export updates what the earlier one brought](../a-later-export.md).

**Tests.** `internal/vault/records/transfer/update_test.go`, and the transcript `import_again.txt`.
