# A peer answers from another address than the one that was asked

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** A NAS has IPv6 privacy addresses, or a second IPv4 address. A laptop names its lasting one with `--peer`, from behind a firewall that lets in only replies. They never link.

**Cause.** The source of an answer to a knock was left to the system. So was that of the NAS's own QUIC dial: quic-go keeps the asked address only for connections that it accepts.

**Fix.** With `--listen`, the socket notes the address at which each peer knocked, and writes everything to that peer from it (`direct/source.go`). If the machine has lost the address, the system chooses again.

**Left.** On Windows quic-go does not learn where a packet was sent. There, name the address in `--listen`.

**Tests.** `TestAPeerAnswersFromTheAddressThatWasAsked` in `test/natlab`, for both families. It failed before.
