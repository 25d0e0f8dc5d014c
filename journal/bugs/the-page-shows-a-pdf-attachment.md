# Firefox showed a PDF attachment that was to be saved

State: fixed

**Found by** a model tester, in Firefox.

**How it showed.** Save opened the document in a tab, where it stayed after a lock.

**Cause.** For a type that it does not know, Firefox goes by the name's ending, and by default opens a PDF once it is saved.

**Fix.** Such files are handed over as `application/zip`, which Firefox knows and only saves. Name and bytes are unchanged.

**What failed.** Of ten types, six still opened it: `application/octet-stream`, `binary/octet-stream`, `application/x-download`, `application/x-msdownload`, a made-up one and none. ZIP, gzip, JSON and plain text did not.

**Test.** `TestFilesAndTabs/saveAPDF`.

**Cost.** A browser that has been told to open every ZIP file may try that with these. Only Firefox was tried.
