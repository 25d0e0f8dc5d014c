# A whole disk that is put back shows old passwords with no doubt

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A password is changed and synced. The folder and the note of its head are then both put back in place. A read gives the old password as a plain answer.

**Cause.** All that could show the step back was on that disk.

**Not fixed.** Offline, the device cannot tell this from having been switched off. Doubting every read after a start would make being offline a doubt.

**Test.** `TestAWholeDiskThatIsPutBackDoubtsItsValues` is expected to fail. It first passes with the folder alone put back.
