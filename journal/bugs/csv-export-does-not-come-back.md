# A CSV export did not come back as it left

State: fixed

**Found by** a model tester, who exported 53 records with odd paths and values, and imported them into a new vault.

| How it showed | Cause | Fix |
|---|---|---|
| One zero byte in one value had `import` refuse the whole file. `export` had not warned | The writer replaced only bytes that are not UTF-8, and the reader also refuses zeros, as a sign of UTF-16 | Those are replaced too, and the warning names the record |
| `https://a.example/` came back as `https:/a.example/untitled`, and `a//b` as `a/b`, with no warning | Our own paths were tidied like another product's titles | A path that a vault can hold is taken as it is |

**Test.** `csv_odd.txt` failed on each in turn.
