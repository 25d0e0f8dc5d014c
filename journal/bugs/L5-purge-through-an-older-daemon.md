# L5. A purge through an older daemon is final

State: fixed

**Found by** a model tester (the operator's tools).

**How it showed.** The programs are upgraded while the daemon of f97c062 still runs. The new `keystead purge` goes through it and promises 30 days of `undo --paper`. That daemon has no attic, so the record is gone for good.

**Cause.** The socket's version was to change "whenever an operation changes its meaning". Somebody had to remember that, and nobody did.

**Fix.** A command now names its release in its hello, and a host of any other release turns it away. The command says to restart the daemon. The socket's version went to 2, since the hosts already released compare nothing else.
Raising the number alone would have mended this case and left the cause.

**Test.** `TestADaemonOfAnotherReleaseIsNotUsed`.

**Cost.** After every upgrade, commands fail until the daemon is restarted. `lock` is among them; stopping the daemon locks it too.
