# An app can make a vault whose paper key nobody has seen

State: open

**Found by** a model that [compared the manual's pages](../the-manuals-promises.md).

**How it shows.** `Create` in `mobile` returns the paper key once the vault exists. An app that is killed just then has lost it, and needs `ReplacePaperKey`.

**Cause.** `mobile` does not pass on the library's `ShowPaperKey`, nor `Listen` and `AlwaysOn`. Its test compares only methods.

**Test.** `TestMobileHasTheLibrarysOptions` is expected to fail.
