# L1. An export of over 1 GiB did not import

State: fixed

**Found by** a reading of [the fix](L1-export-does-not-read-back.md), which gave this part a warning and an option. Neither is a fix.

**How it showed.** `export` wrote one file, after a warning, and `import` refused it. The vault itself was unharmed.

**Cause.** `import` held the whole file in memory, and so took at most 1 GiB. A vault holds 3 GiB of attachments.

**Fix.** A file of Keystead's two kinds that is too large is read as a stream. Its attachments go to a temporary file, under keys that are only in memory, and the usual readers get the rest.
`Vault.ImportStream` then takes the attachments one at a time and saves one edit, so the import is still all or none, and a large record stays one record.

**Not chosen.** Splitting by default: a script that picks up `vault.kdbx` would keep part of the vault. Importing in parts: a failure would leave half an import.

**Wrong at first.** The stream took the padding after the packed content for a second gzip member, and called every export damaged.

**Tests.** `TestAnExportOverTheLimitIsReadAsAStream`, `TestAStreamedImportIsAllOrNone`, `FuzzWithoutData`. They use small files that claim to be large. One run by hand, on a busy machine, had 11 attachments of 100 MiB in one record:

| Input | Time | The command's peak memory |
|---|---|---|
| KDBX, through a daemon, whose memory was not measured | 27 s | 229 MiB |
| JSON, dry run | 20 s | 654 MiB |
| JSON from a pipe, dry run | 32 s | 2.3 GiB, since the first 1 GiB is read before the size is known |

**What is left.** A vault with over 1 GiB of text, apart from attachments, needs `--split`, and `export` [refuses](L1-export-writes-what-import-refuses.md) it without. `export` itself holds the whole vault in memory.

**Cost.** Room in the temporary folder. A KDBX that proves too large only once it is unpacked has its key derived twice. One more method in the library, and one more request to the daemon.
