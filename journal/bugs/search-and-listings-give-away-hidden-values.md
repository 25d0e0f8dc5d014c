# `search` and `show` gave away hidden values

State: fixed

**Found by** a model tester, and a model's reading of the manual.

**How it showed.** `search` matched notes, PINs, an address's password and KeePass's one-time-code keys, so they could be spelled out. `show` printed a token in an address's path.

**Cause.** Both listed what to spare, and the lists were short.

**Fix.** `search` reads only what `show` shows, unless one word is `in:hidden`; being a word, that works in every client. An address hides each run of 12 or more characters after its host, unless that reads as [plain words](ordinary-addresses-are-hidden.md).
Showing only the host would also hide shorter tokens, which still show. It was not chosen, since `--json` would then leave out nearly every address.

**Tests.** `hidden_values.txt` failed before.

**Cost.** Notes are found only on request. Some harmless parts of addresses need `--reveal`. Search was not timed again.
