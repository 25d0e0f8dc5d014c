# One rotted attachment stopped every backup

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `backup` exited 1 and wrote nothing, for good if no peer had the attachment.

**Cause.** It left out only the rotted chunks of purged records.

**Fix.** It first looks for rot, takes a chunk from its spare if it can, and leaves out any of an attachment. It then exits 7.

**Test.** `TestABackupDoesWithoutARottedAttachment` and `TestAReadOnlyFolderIsBackedUpFromItsSpares`.

**Cost.** A backup reads each chunk twice. Not timed.
