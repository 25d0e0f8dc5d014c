# An idle device was not told by relay of a removal that was signed offline

State: fixed

**Found by** the simulator, seed 9180113 of `--datagrams --aside --checkpoint 8`.

**How it showed.** The removed device's only mailbox hid the word. It shared a working relay with the others, and went on as if paired.

**Cause.** A dismissal went live only at the moment of signing, or in answer to a letter. An idle device sends none.

**Fix.** Each device that stores a removal sends one dismissal on the relays at home, as soon as one is open.

**Test.** The scenario `removed-device-behind-a-stale-mailbox` failed 12 seeds of 20, and now none.

**Cost.** One dismissal from each device on two relays, for each removal. A remover that restarts before it goes online sends none, and leaves that to its peers.
