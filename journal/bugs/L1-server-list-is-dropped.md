# A server list or an edition was stored, and then passed over in silence

State: fixed

**Found by** a model tester (servers): `servers-set-ignores-large-list`; a model's reading of the libraries (the ETag); and a reading of
`loadEditions` during the fix (the succession).

**How it showed.**
- `servers set` exited 0 for a list just under 512 KiB, and the vault went on with the old one.
- After an ETag that was not UTF-8, the next start went back to the pinned edition, and took editions from a key that had been replaced.
- So did an edition whose succession no longer named the pinned key.

**Cause.** Each was written under looser rules than it was read by. `Marshal` adds spaces and escaped `&`, `<` and `>`. The CBOR library encodes any
string, and decodes only UTF-8. An edition was checked against the one before it, and at a start against the pinned one.

**Fix.** `Marshal` leaves out the spaces of a list that would not fit, and `Parse` refuses one that still would not. Lists in a vault are read up to 640 KiB,
so an act that 49c67af signed and ignored now takes effect. Stored editions are read [without limits](L1-stored-and-sent.md), and such an ETag is not kept.
`TakeEdition` makes the check that a start makes. Falling back to the pinned edition is logged.

**Tests.** `TestALargeServerListIsUsed`, `TestALargeServerListOfTheEarlierReleaseIsUsed`, `TestAValidatorThatIsNotUTF8UndoesNoEdition`,
`TestNoEditionIsTakenThatARestartWouldUndo`. The earlier release's act and ETag are built in the tests, as its code wrote them.

**Cost.** A device that still runs 49c67af goes on ignoring an oversized act that it signed, while upgraded ones follow it. A publisher may not shorten a succession past a key that owners have pinned.
