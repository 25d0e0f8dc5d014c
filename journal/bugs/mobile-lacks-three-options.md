# An app can make a vault whose paper key nobody has seen

State: fixed

**Found by** a model that [compared the manual's pages](../the-manuals-promises.md).

**How it shows.** `Create` in `mobile` returns the paper key once the vault exists. An app that is killed just then has lost it, and needs `ReplacePaperKey`.

**Cause.** `mobile` does not pass on the library's `ShowPaperKey`, nor `Listen` and `AlwaysOn`. Its test compares only methods.

**Fix.** Its `Options` have all three.

**Tests.** `TestNoVaultIsMadeUntilTheAppHasShownItsPaperKey` and `TestAnAppCanListenAndBeAlwaysOn`, which failed until the options were passed on.

**Cost.** None.
