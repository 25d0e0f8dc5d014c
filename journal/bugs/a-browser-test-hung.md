# A test in Firefox hung on one call

State: fixed

**Found by** CI.

**How it showed.** `TestNoInstalledExtensionFillsAcrossFrames` once got no answer from Firefox in 60 s. It did not repeat in 384 runs under load.

**Cause, by reading only.** The test awaited the extension, which never answers a request whose host it has since replaced. Eighty overlapping reconnections did not show that, so the cause may be another.

**Fix.** Those waits end after 5 s and are retried, a popup that shows an old state is opened again, and a call that hangs is now named.
