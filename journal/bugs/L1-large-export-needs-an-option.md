# L1. An export of over 1 GiB still does not import

State: open

**Found by** a reading of [the fix](L1-export-does-not-read-back.md), which gave this part a warning and an option. Neither is a fix.

**How it shows.** `export` writes one file, after a warning, and `import` refuses it. The vault itself is unharmed.

**Cause.** `import` holds the whole file in memory, and so takes at most 1 GiB. `export` has no such bound.

**Tried.** `--split` writes parts that each import. The default could split too, or `import` could stream attachments.

**Test.** None yet.
