# `invite` waited for ever if its newcomer died after the welcome

State: fixed

**Found by** a model, in the code.

**How it showed.** The command ran until it was interrupted.

**Cause.** The wait for the newcomer's statement had no end.

**Fix.** The sponsor calls again after each 30 seconds in which the newcomer has sent nothing. After four in a row it fails, and says how to complete the pairing or remove the device.
A limit on the whole wait would have cut off a large vault on a slow link.

**Test.** `TestASponsorGivesUpANewcomerThatHasDied`.

**Cost.** A newcomer that is paused for over two minutes needs a `sync` on both devices.
