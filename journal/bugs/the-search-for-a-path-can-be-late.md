# The search for the one path that works can be late

State: open

**Found by** `keystead-lab sim --one-path`, after [the fix that it was built for](../paths-are-judged-by-delivery.md).

**How it shows.** One server of up to eleven works, and the others pass only some traffic. Of 1,700 scripts, 1 on TCP, 2 with datagrams and 5 with gateways did not agree in 30 s. In some the edit had come, and only an attachment or the acknowledgement was late. Nothing is lost.

**Cause.** Only the one on TCP was traced. The echo that would have proved a loss was itself too large to pass, so the probes kept their slow pace. A prompt `busy` could count as proof too, which was not tried.

**Test.** None in CI: that script passed at 60 other seeds, so an expected failure would come and go. The sweep is the check.
