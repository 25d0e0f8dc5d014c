# Devices with running copies were not quiet in an idle hour

State: fixed

**Found by** the simulator, `--copies --datagrams` seed 44000324.

**How it showed.** A device sent 62 to 85 small messages in an idle hour, where 60 are allowed.

**Cause.** A letter under a device's own key made it greet its peers within ten minutes, to learn whether that was a copy's. The greeting was the other copy's next such letter.

**Fix.** A device that [knows that it is copied](../a-stored-standing-for-copies.md) no longer asks. Its peers store that too, and call every copy after a change.

**Test.** The scenario `several-running-copies-are-quiet` failed 7 seeds of 10, and now none of 20.

**Cost.** None measured.
