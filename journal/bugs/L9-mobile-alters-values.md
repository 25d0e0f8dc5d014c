# `mobile` altered values on their way through JSON

State: fixed

Case: `L9-mobile-alters-binary-values`.

**Found by** a model tester (apps). A reading found the faults on the way in.

**How it showed.** `Get` and `ExportEntries` put U+FFFD for each byte that is not UTF-8, so an export and import destroyed a binary key.
`Put` did the same to such bytes and to half a surrogate pair, saved `null` as an empty password, and kept the last of two equal keys. A missing `Source` crashed the app.

**Cause.** encoding/json does all of these without an error.

**Fix.** Such a value is left out of `fields` or `value`, and given under `binary` as Base64, which `ImportEntries` reads. JSON that would be read as something else is refused.

**Not taken.** Failing the call would let one binary value hide a whole record, every conflict and the export.
Keeping U+FFFD beside the exact bytes, as the command's export does, would have an app that knows nothing of them fill in a wrong password.

**Tests.** `TestValuesThatAreNotTextStayExact`, `TestJSONThatWouldBeAlteredIsRefused`; `FuzzChanges` covers the check.

**Cost.** JSON that comes in is read twice more; not measured.
