# A discarded purge was held again

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The owner discarded a held purge. When another folder was paired again, it was held anew, in the name of that device.

**Cause.** Only a purge that was still listed kept another from being inferred.

**Fix.** A discarded one does too.

**Tests.** `TestADiscardedPurgeIsNotInferredAgain`.
