# Exports altered one-time codes in silence

State: fixed

**Found by** model testers.

**How it showed.** `csv-exact` replaced an address's issuer and account. KeePassXC 2.7.4 gave other codes for a period of 120 s, with no warning.

**Cause.** CSV used the spelling made for KeePassXC. The list of losses checked only digits.

**Fix.** CSV keeps an address as it is. The KDBX export names a record with a period over a minute.

**Tests.** Those of `exporter/codes_test.go` failed before.

**Cost.** None.
