# A failure from hours ago put the usual relay behind every untried path

State: fixed

**Found by** the scenario `running-copies` with datagrams, when an unrelated change moved its timing.

**How it showed.** A device heard by its first relay that a peer had an edit. It asked for that by three mailboxes and a standby relay in turn, 0.6 s each, and missed the scenario's 2 s.

**Cause.** Its last two pulls by relay had failed, two hours before. Only a success cleared that, and a path that had never been tried ranked higher.

**Fix** (`fetch/source.go`). A failure ranks a path for 20 minutes. A source that was given up stays so until its peer speaks. A relay that passes only small letters can thus cost one more wait every 20 minutes.

**Test.** That scenario, at seed 1 with datagrams, failed without the fix.
