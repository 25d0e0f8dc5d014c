# A name in `.local` does not resolve

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** A mailbox at home is listed as `nas.local`. Other programs reach it. Keystead does not, and `doctor` blames the DNS.

**Cause.** Without cgo, Go looks names up only in `/etc/hosts` and the DNS.

**Fix.** For such a name the device also sends the one-shot query of RFC 6762 on each local network, if the system has failed or not answered in 300 ms. A hint alone was not taken, since the mailbox would stay out of reach. Nor was cgo, which would end the static builds.

**Tests.** `TestAServerIsReachedByItsLocalName` in `test/natlab`; the tester's case passes against Avahi. It failed before.
