# `doctor` passed a path that drops full packets

State: fixed

**Found by** a public bug report about another program, tried by a model.

**How it shows.** On a VPN that silently drops packets of over 1,420 bytes, `sync` failed and every check was `ok`.

**Cause.** The check ended with the handshake, which fits in small packets.

**Fix.** It also sends 6 KiB from a second connection to the first, on a channel of its own, which tries both directions and needs nothing new of a server. The hint names the MTU. The device does not work round such a path by itself.

**Test.** `TestDiagnoseTriesAFullPacket`.
