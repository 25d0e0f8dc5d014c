# The Public Suffix List was nearly a year old

State: fixed

**Found by** a model tester, who compared the list in the program with the published one.

**How it showed.** A login for `ipv64.net` went, unmarked, to `stranger.ipv64.net`. Passkeys' domains use the same list.

**Cause.** The list came with `golang.org/x/net`, whose newest release had that of 2026-02-06. Nothing looked at its age.

**Fix.** It comes from `github.com/weppos/publicsuffix-go`, now with the list of 2026-11-23. `make dist` refuses a list that is more than 120 days older than the commit, so an old release can still be built again. Other builds and the tests do not look at the age.

**What remains.** An installed program's list grows old with it. That module's last two releases lay 266 days apart, so a release may need one of its untagged commits. `iptime.org`, which the tester saw in the list of 2026-12-23, is not in this one.

**Test.** `TestAProvidersCustomersAreStrangers`, which failed with the earlier list, and `TestAReleaseRefusesAnOldList`.

**Cost.** The module builds a map when a program starts: 1.8 ms and 0.9 MB, in one run on a busy machine.
