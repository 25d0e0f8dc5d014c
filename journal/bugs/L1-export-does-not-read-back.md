# `import` refused Keystead's own export

State: fixed

**Found by** a model tester (large vaults): `own-kdbx-export-does-not-read-back`. The long names were found by a reading of the
exporter against the importer, and the export over 1 GiB was a known limit.

**How it showed.** With one record 65 folders deep, `export` said nothing, and `import` refused the whole file. A field or attachment
whose name had over 200 bytes, or outer spaces, came back under another name. An export over 1 GiB was written in silence, and `import`
advised exporting it in parts, which nothing could do.

**Cause.** The importer held our own files to the limits that it has for other products. A vault allows more.

**Fix.** The exporter nests 64 groups, and names the last for the rest of the path. In a file that says Keystead made it, the importer reads
as deep as a path can go, so that earlier exports open, and keeps every name that a vault can hold. `exporter.Parts` reckons an upper
bound of what each record counts for against an import's limits. Past them `export` warns, and `--split` writes files that each fit.

**Not chosen.** Raising the importer's limit: it is a promise about memory, and the daemon takes an import in one frame of at most 2 GiB.
Refusing a large export: KeePass reads it, and it is the owner's way out. Splitting unasked: a script that picks up `vault.kdbx` would
keep a part of the vault, and not know. Large attachments were [fixed later](L1-large-export-needs-an-option.md), and the warning [became a refusal](L1-export-writes-what-import-refuses.md).

**Tests.** `TestTheLongestPathsAndNamesSurviveKDBX`, `TestADeepExportOfTheEarlierReleaseIsRead` (a file written by 49c67af),
`TestPartsStayWithinTheLimitAndLoseNothing`, `TestOnlyALargeVaultHasParts`.

**Cost.** The bound is cautious: it serves both formats, so a KDBX export warns from about 770 MiB of attachments. One more pass over the text; not measured.
