# A server's first address that accepts and stays silent costs a whole dial

State: fixed

**Found by** a reading of the code.

**How it showed.** A server's name had two addresses, and the first took connections but never answered. A `sync` of under 22 s did not reach that server.

**Cause.** The second address was tried only once the first handshake had failed.

**Fix.** The second handshake begins after 1 to 2 s, and the first to end wins. An overloaded server looks the same, so a redial, or a dial of a server that has served this process, waits 8 to 16 s.

**Test.** `TestAFirstDialGetsPastAnAddressThatStaysSilent`.

**Cost.** At most one more handshake for a dial, and only for a name with several addresses.
