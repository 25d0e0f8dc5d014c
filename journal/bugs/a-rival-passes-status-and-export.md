# `status` and `export` knew nothing of a rival record

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** One device renamed an old record to `bank` while another made `bank`. `get bank` exited 7, but `status --check` and listings said nothing. `export --force` exited 0, and replaced a file in which `bank` had the new password with one in which it has the old.

**Cause.** Only a record worked that doubt out. It was not in the device's list of lacks.

**Fix.** It is in that list, as held values are, and its count is stored for a locked device. It fails neither `sync`, a backup nor a move, which have both records as they are.
An export has both too, but nothing in it says that the path may give the wrong one. So it exits 7 and replaces no file.

**Test.** `rivals.txt`.

**Cost.** `export`, `Vault.Export` and `status --check` fail until one of the records is renamed or removed. A rival that arrives while locked counts from the next unlock, and `status` says "uncounted" until then.
