# A short token in an address's path is shown

State: open

**Found by** a model that read the manual.

**How it shows.** `show` and listings print `https://share.example/s/aB3xK9` whole.

**Cause.** Nothing in an address says which part of its path is a secret. [Runs of 12 characters or more are hidden](search-and-listings-give-away-hidden-values.md), unless they read as words.

**What was tried.** A stricter rule [hid ordinary addresses](ordinary-addresses-are-hidden.md). Showing only the host would make `--json` leave out nearly every address, and so break programs that follow the manual.

**Test.** `TestAShortTokenInAPathIsHidden`, expected to fail.
