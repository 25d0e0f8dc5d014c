# What earlier releases stored, opened by 0.8.0

**Result.** No value was lost in 65 random histories, 13 for each of the commits 9a759ccc, a275872, 22f47cc, 49c67af and f97c062. They ran 37,709 commands of the real programs.

The earlier release wrote each history and was its oracle. Each folder and backup had to show what that release had shown, and after syncing through the upgraded servers, what it would have shown.
Thirty had passing days and killed syncs, a removal that missed late edits, or both. Ten upgraded one device at a time. The harness is not in this repository. Its one change was `--any-signer` for `recover --backup`.

## The nine runs that differed

All have one cause: a record was restored from the trash while another device purged it. The [changelog](../CHANGELOG.md) has that change.

| Runs | Then | Now |
|---|---|---|
| 8, of 0.5.0 to 0.7.0 | its values were held | they are in its history |
| 1, of 0.4.0 | it was gone | it is back, empty, with its value in its history |

The harness does not read the bytes of an attachment that is only in a history. In two of the three runs that had one, `attachment version` was tried on each device, and gave the right bytes.

## What the tests keep

| In | Of | Has |
|---|---|---|
| `test/testdata/release-7`, `release-8` | 0.7.0, 0.8.0 | folders, backups and bundles of several stories, from the library |
| `test/testdata/served-7`, `served-8` | the same | a mailbox's store, a signed list, folders, a backup and a bundle, from the programs |
| `internal/server/servercmd/testdata/keeper-0.8.0` | 0.8.0 | a pool keeper's folder |

Before this, a mailbox's store of 0.7.0 was tested only by building that release, which a checkout without its history skips. No test keeps a browser's store of 0.8.0.
