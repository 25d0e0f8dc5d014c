# L1. `export` wrote a file that `import` refused

State: fixed

**Found by** a reading: it is what [the last fix](L1-large-export-needs-an-option.md) left.

**How it showed.** With over 1 GiB of text, apart from attachments, `export` warned, wrote one file and exited 0. `import` refused the file.

**Fix.** If the exporter's upper bound passes the limit, `export` first pipes a trial export into the importer. If that refuses, so does `export`, before it asks or writes anything, and it names `--split`.

**Not chosen.** Refusing on the bound alone: it would refuse 9 MB of braces, which import well. Splitting unasked: a script that picks up `vault.kdbx` would keep part of the vault.

**Tests.** `TestAnExportThatImportWouldRefuseIsRefused` has the check alone, since a vault of that size is too slow for a test. `TestAnExportThatOnlySeemsTooLargeIsWritten` runs the commands.
By hand, JSON of a vault with over 190 MB of control characters was refused, and no file was left.

**Cost.** That refusal took 17 s and 8 GiB on a busy machine. A vault within the bound pays nothing. One past the limit can no longer be written as one file, even for KeePass, or to stdout.
