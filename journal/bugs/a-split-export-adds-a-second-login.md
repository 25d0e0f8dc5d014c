# Importing a split export into its own vault adds a second login

State: open

**Found by** a model tester, on the real programs of 0.8.0.

**How it shows.** A record `rec` has a password, an attachment of 5 bytes, and 50 earlier notes of 200,000 braces each, so that its history does not fit one part.
Run `export v.json --split`, and then `import v.json` in the same vault. The vault now has two records. Without `--split` the import skips a duplicate.

**Cause,** a guess. The record's first piece lacks the attachment, so it is not taken for a duplicate.

**Suggested fix,** not tried. Compare a piece only by what it has.

**Test.** `TestASplitExportsFirstPartAddsNothingToItsOwnVault`.
