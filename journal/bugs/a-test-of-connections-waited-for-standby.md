# A test of connections waited for a standby that was put off

State: fixed

**Found by:** a model, which paused the tests' process.

**How it showed:** `TestAnOnlineDeviceHoldsTwoConnections` timed out in 17 of 80 runs that were stopped again and again for 0.05 to 1.2 s.

**Cause:** a device takes late answers for a crowd, and puts off standby until it has been calm for `CalmAfter`, or for up to two minutes. The test waited 30 s for all eleven paths. Each failing run had five paths on two connections.

**What failed:** the first guess, that the courier kept a connection for 40 s. No failing run ended with a third connection.

**Fix:** the device syncs before the wait. That starts standby whatever the crowd.

**Test:** the same one passed 80 of 80 runs under those pauses.

**Cost:** this test no longer shows that standby starts without a sync.
