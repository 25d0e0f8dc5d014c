# The page cut a file that was saved again after it was chosen

State: fixed

**Found by** a model tester, in Firefox.

**How it showed.** An attachment was the first 10 of 30 bytes. An import whose file was mended after the preview saved a cut password, and advised deleting the file.

**Cause.** The page sent the `File` itself, and Firefox sends the new bytes under the length that it first saw. The real import's warnings were dropped.

**Fix.** Every chosen file is read to its end, and those bytes are sent. An import reads it again; if it differs, it imports nothing and shows a new preview. It shows the real run's warnings.

**What failed.** Looking for the change in `size` or `lastModified`: in Firefox 153 both keep their first values. With a file grown from 5 to 10 bytes, `slice` gave 5, `FileReader` failed, and only a read of the whole gave 10. Reading at the choice would import the unmended file.

**Test.** `TestFilesAndTabs`: `attachAFileThatHasGrown`, `importAFileThatWasMended` and `useAServerListThatHasGrown`.

**Cost.** The tab holds the file in memory: up to 256 MiB, and more than once during an import.
