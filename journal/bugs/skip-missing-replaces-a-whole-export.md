# An export without an attachment replaced one that had it

State: fixed

**Found by** a model tester.

**How it showed.** While a new version of an attachment was awaited, `export --force --skip-missing` put a file with no version of it over one with the last, and exited 0.

**Cause.** The command judged an export short by its doubts, and a skipped attachment is only among its warnings.

**Fix.** It goes by the warnings, which have both. So it writes beside the earlier file, and exits 7.

**Test.** `skip_missing.txt` failed before.

**Cost.** Scripts that pass `--skip-missing` must accept 7.
