# An export omitted old values that the history lists

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** A device changed a password twice and was removed. The owner saved another, and accepted both. `history` listed the first, and the export lacked it.
An export also lacked the whole history of a record whose restore had crossed a purge, until the record was edited.

**Cause.** Changes with one edit and one clock were folded into one version. Acceptances that yield to a later value share its clock, even if they are of one field. And a record with no present value was skipped.

**Fix.** A change is folded only if no value is lost by that. A record with only reserves is exported if it has old values, with no fields. Such exports are larger by those values.

**Tests.** `TestExportHasBothOfTwoAcceptedValues` and `TestExportHasTheHistoryOfARestoreThatCrossedAPurge`, in `lab/edits`.
