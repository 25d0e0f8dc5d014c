# An acceptance passed for a new edit

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A second acceptance of one held password brought it back after it had been changed. An accepted login lost its date, and was exported with a version for each field. An accepted record took the path of a newer one.

**Cause.** Each acceptance was a change of its own, with a new clock and the present time. The older of two records has their path.

**Fix.** Replacing one acceptance outdates the others. An acceptance keeps the held date, and those of one version share a clock. A record that is saved where another is wholly held is its twin,
and any other that would take a path gets `PATH (2)`. Random histories also showed that accepting a purge did not reach through an earlier held one; it does now. [The design](../what-an-edit-has-seen.md) has the options and costs.

**Tests.** `TestTwoAcceptancesOfOneWriteAreOne`, `TestAnAcceptedEditKeepsItsDatesAndVersions` and `TestAnAcceptedRecordTakesNoPathFromAnother`.
