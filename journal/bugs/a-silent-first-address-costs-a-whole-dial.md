# A server's first address that accepts and stays silent costs a whole dial

State: open

**Found by** a reading of the code.

**How it shows.** A server's name has two addresses, and the first takes connections but never answers. The second is tried only once that dial has failed, which by a reading takes 22 s. A shorter `sync` does not reach that server. This is what [an earlier fix](broken-address-hides-a-working-one.md) left.

**Fix.** None was tried. One idea: race the handshakes, and not only the connections.

**Test.** `TestAFirstDialGetsPastAnAddressThatStaysSilent`, expected to fail.
