# A held attachment had to be chosen blind

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** For an attachment that was held or in conflict, Review showed only a size and a digest.

**Cause.** The library could read only the attachment that is current.

**Fix.** `Vault.ReadAttachmentValue`, `attachment version` and a Save button, which a history has too.

**Test.** The step `lookAtAHeldAttachment`, and the transcript `attachment_version`.
