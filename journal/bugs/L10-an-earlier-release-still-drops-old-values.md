# A device that is not upgraded yet still drops old values for all

State: fixed

**Found by** a model's test of upgrades in mid-use, on the real programs.

**How it shows.** A password has 14 values, and an upgraded laptop lists them all. A desk that still runs 22f47cc purges another record. Once its checkpoint arrives, the laptop lists 11, with no warning.

**Cause.** That release's snapshot keeps ten old values of a field, and no device checks the history in a snapshot. It can only take values that were saved before the upgrade, since that release gets no later edit.

**Fix.** A device that still has such values [adds them to its records, and writes a checkpoint with them](../regaining-old-values.md). One that is locked, and may have some, does not erase.

**Test.** The four of `internal/replica/oldvalues_test.go`: with the edits at hand, locked, beside a peer that has erased, and across a gap.
