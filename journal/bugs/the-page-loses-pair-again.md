# Dismissing an alarm took "Pair again" with it

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** After "no longer paired" was dismissed, the page had no way to pair.

**Cause.** The button belonged to the alarm, which is an event, and not to the state.

**Fix.** The banner and this device's line under Devices have it for as long as the device is not paired.

**Test.** `TestPairAgainOutlastsItsAlarm`.
