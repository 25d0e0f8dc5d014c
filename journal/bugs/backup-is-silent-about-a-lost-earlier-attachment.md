# `backup` is silent about a lost earlier version of an attachment, of which `backup verify` warns

State: fixed

**Found by** a reading of the code.

**How it shows.** A device lacks an attachment that has since been replaced or removed. `backup` succeeds with no warning, and the check of that backup then warns that a version is missing.

**Cause.** A missing chunk makes a backup short, unless the owner has given it up with `attachment rm`. `backup` said nothing of those, and `backup verify` names them.

**Fix.** `backup` warns of them too. Both still exit 0: otherwise nothing could end that doubt, and no backup could replace another again. A program finds them in `Status.MissingChunks`.

**Cost.** None.

**Test.** `backup_incomplete.txt`, which failed before.
