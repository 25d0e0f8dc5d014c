# A short token in an address's path was shown

State: fixed

**Found by** a model that read the manual.

**How it shows.** `show` and listings print `https://share.example/s/aB3xK9` whole.

**Cause.** Nothing in an address says which part of it is a secret. [Runs of 12 characters or more were hidden](search-and-listings-give-away-hidden-values.md), unless they read as words, and a stricter guess [hid ordinary addresses](ordinary-addresses-are-hidden.md).

**Fix.** Guess nothing. `site.Mask` shows the scheme, the host and the port, and hides the host too if it may be part of a password. Three patterns and their helpers are deleted.

**Cost.** `--json` leaves out an address that has a path or a user, unless given `--reveal`, and `search` finds those parts only with `in:hidden`. That is why this was first turned down.

**Tests.** `TestMaskShowsOnlyTheHost`, `FuzzMaskShowsNothingBesideTheHost`, and the transcript `hidden_values.txt`.
