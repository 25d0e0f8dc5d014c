# A vault stopped taking editions

State: fixed

**Found by** a model tester.

**How it showed.** After one edition with no `url`, it never asked again. With no daemon, it never took one whose fetch lasted over 3 s, and asked at every `sync`.

**Cause.** Whether to ask was judged by the edition in use, not the pinned one. A fetch that ended with the process left no trace.

**Fix.** The pinned list decides, and `list sign` warns of a missing address. A round that stops waiting stores that, and the next waits until 3 s before its deadline. If that is too short as well, it counts as a failed fetch.

**Test.** `TestAnEditionWithoutAnAddressDoesNotEndTheFollowing`, `TestADeviceThatOnlySyncsTakesASlowPublishersEdition`.

**Cost.** While a publisher hangs, one `sync` in each 15 minutes (or each `--refresh`, if that is less) takes most of its timeout. The stored editions have one more optional key.
