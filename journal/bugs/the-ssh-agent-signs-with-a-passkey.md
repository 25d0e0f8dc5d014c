# The ssh-agent signed with a passkey's private key, and listed one key twice

State: fixed

**Found by** a model, in a study of public reports about other products, on the real programs.

**How it showed.** A record had a passkey and an SSH key, and was marked for the agent. The agent listed both, and signed any bytes with the passkey, with no approval. A host that the agent is forwarded to could so sign in at the site.
Separately, 1Password's export has each key in two fields, so four keys were offered as eight, and a server's six tries ran out.

**Cause.** The agent took every private key in every field.

**Fix.** It reads no field whose name has "passkey" in it, and lists each public key once. Signing still tries each copy, since only one may open.

**Not taken.** The study's trial skipped only KeePassXC's prefix. That misses a field that an export has renamed, and other products' names.

**Tests.** `TestAPasskeyIsNoKeyForSSH` and `TestAKeyThatIsSavedTwiceIsListedOnce`. Both failed before.
