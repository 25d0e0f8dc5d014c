# The ssh-agent and `keystead ui` kept secrets in memory after a lock

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** 400 s after a lock, the agent still had a private key, and `ui` beside a daemon had the passphrase and a password.

**Cause.** Both had freed memory overwritten, but neither ever collected.

**Fix.** The agent collects after each request, and wipes its stack, where a model tester then found an RSA prime. `ui` does so a second after a lock, and after any request that ends while the vault is locked. It keeps no idle connection, whose buffers would hold the last secret.

**Test.** `TestTheSSHAgentKeepsNoKeyBetweenRequests` and `TestBesideADaemonThePagesProcessForgetsAtALock`. Both failed before. They look for long secrets only, for [this reason](browser-host-may-keep-a-short-remnant.md).

**Cost.** Two collections for each request to the agent, and a loopback connection for each of the page's. Neither was timed.

**Go's cache of keys.** A model tester also found an Ed25519 or ECDSA key there, in 10 of 40 runs of the agent and 3 of 16 of an app. Each release now collects again 100 ms later. With that, the tester's 48 runs of the agent had none. It is a race, and has no test in the project.
