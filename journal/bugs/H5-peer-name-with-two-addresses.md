# Only the first address of a name is tried

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** A NAS's name has an address for Wi-Fi and one for its cable. Wi-Fi comes first and is off, so `--peer` never reaches it.

**Cause.** The look-up for knocks, and for relays' reflectors, kept the first address of each family.

**Fix.** There is one look-up for all uses (`transport.LookUp`), which keeps up to 16 addresses. Knocks go to all. TCP dials them 300 ms apart, where Go gave each a share of the whole time-out.

**Tests.** `TestAPeerIsTriedAtEachAddressOfItsName` in `test/natlab`. It failed before.
