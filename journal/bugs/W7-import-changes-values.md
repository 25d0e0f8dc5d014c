# Import and export changed values without a word

State: fixed

| Case | Found by | How it showed | Cause | Fix |
|---|---|---|---|---|
| lastpass-note-splits-long-values | a public bug report, tried by a model | a PuTTY key was cut to its first line | any line with a colon began a field | in an SSH key note only the form's own names end a key; a custom note, a repeated name or any other value of several lines keeps the whole text, with a warning |
| bitwarden-csv-joins-two-addresses | a model tester (guards) | two addresses became one | `splitURLs` guessed, and did not say so | it says when it guessed; the text is kept whole, with a warning |
| import-stops-naming-damaged-records | a model tester (guards) | 1,000 warnings about dates hid one about a password | a cap on warnings | no cap; warnings count against the 1 GiB, so a file that has too many is refused |
| padded-csv-header-stalls-import | a model tester (guards) | 20 MiB took minutes | each row trimmed and folded the header again | `setHeader` does that once; an item also stops work once its names pass the limit |
| a ZIP of 183 kB | a model tester (guards), with no case | out of memory under 3 GB | a small JSON object takes fifty times its text, and only text was bounded | `census` counts objects and values before any is built, in our own JSON too; an item has at most 100,000 fields, since one list of 20 million numbers still took 3.7 GB |
| kdbx-export-cuts-value-at-zero-byte | a model tester (guards) | KeePassXC showed half a value | it ends a protected value at a zero byte | `export` names the record first |
| totp-ignores-escaped-parameters | a model tester (leads) | a wrong code | `amp;digits` was an unknown parameter | escaped ampersands are read; a setting anywhere else in the query, or given two values, is an error |
| S4 keepass-url-shows-password | a public bug report, tried by a model | `show` printed the password in the URL | `{PASSWORD}` was filled in everywhere | in a field that is shown openly, a placeholder that draws on a secret stays as written |
| a row of totals | a reading of the known issues | it became a record | nothing looked for it | a last row of "Total" and numbers is skipped with a warning, unless it has a password |

A reading found the same mistakes elsewhere: a hidden custom field named `email` or `url` was shown openly (KeePass, Bitwarden,
1Password, Proton Pass, Enpass); KeeOtp settings after `&amp;` were dropped; a LastPass value of commas was taken for an unset date;
half a surrogate pair in JSON became U+FFFD unseen; a Bitwarden collection was cut at a comma; one of Proton Pass's two user names was dropped.

The manual promised a warning for every change, and then listed three silent ones. Field types and derived values are now counted
among what is left behind. A renamed recycle bin cannot be told in KeePassXC's CSV, so every such file gets a warning, which
can name no record.

**Ideas given up.** Keeping the filled-in URL in a hidden field: `search` looks in every field but `password` and `totp`.
Splitting every LastPass note by a list of known names: a name missing from the list would be glued onto the password before it.
The first test of the padded header measured allocation, and passed on the old code, since trimming allocates nothing.

**Tests.** The fixtures `lastpass-long-values`, `bitwarden-csv-commas`, `bitwarden-hidden`, `keepass-secrets` and `totals`;
`TestEveryDoubtfulRecordIsNamed`, `TestALongHeaderIsReadOnce`, `TestSmallValuesAreRefusedBeforeTheyAreBuilt`,
`TestASettingIsNeverIgnored` and `TestLossesAreNamed`. Each failed on the old code.

**Changed tests.** `TestWarningsAreBounded` pinned the cap, which was the bug; it now checks that warnings past the room refuse the file.
`TestLossesAreNamed` called a zero byte exact; it now uses byte 1 for that, and expects the warning. Seven fixtures gained warnings,
and `bitwarden-csv` a field.

**Cost.** One more pass over JSON (not measured). Foreign JSON with more than about 2 million objects is refused. An entry that is now
read differently is not recognised if an earlier release imported it, so importing that file again adds it with a number.
