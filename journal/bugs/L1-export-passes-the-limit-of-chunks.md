# L1. An export had more attachments than a vault takes

State: fixed

**Found by** a model tester (untried changes and the clients): `export-passes-the-chunk-limit`.

**How it showed.** Two devices each imported 6,200 small attachments while apart, and then met. `export` exited 0, and an empty vault refused the whole file. `--split` wrote the same single file. The vault itself was unharmed.

**Cause.** [The trial import](L1-export-writes-what-import-refuses.md) runs only the parser. The limit of 12,288 chunks is the vault's, and a merge cannot refuse, so a vault can be over it.

**Fix.** The exporter counts chunks. `export` refuses such a vault before it writes, and `--split` gives files that an empty vault each takes.

**Not chosen.** Letting an import pass the limit. The room above it is what lets a checkpoint name concurrent additions.

**Test.** `TestAnExportWithMoreAttachmentsThanAVaultTakesIsRefusedOrSplit`.

**Cost.** Such a vault needs `--split`, and its files go into two vaults. A backup has no such limit.
