# A pattern gave a login to a look-alike domain

State: fixed

**Found by** a model tester, with the extension and `search --site`.

**How it showed.** `^https://www\.bank\.com`, as Bitwarden's import brings it, gave the bank's login to `www.bank.com-login.net`, `www.bank.community` and `www.bank.com.ru`.

**Cause.** The guard put one other domain in the page's place, and refused a pattern that matched there too. A domain that merely contains the pattern's text passed.

**Fix.** The page's registrable domain must also stand in the pattern letter for letter, along one of its alternatives, and as the end of a host's name. `spellsOut` walks the parsed pattern for that.
A dot with no backslash counts as a dot, and a class with no range of over eight characters as a list, since the parser turns `(de|dk)` into `d[ek]`. Wildcards still work among private IP addresses, if the match cuts no number.

**Weighed and dropped.** Probing with a character added before and after the domain leaves `bank[a-z]*\.com` and `bank\.[a-z]+` open, and needs the same test of spelling for its exceptions.

**Test.** Ten rows of `TestRules` and `FuzzAPatternKeepsToItsDomain`, which failed without the fix.

**Cost.** A pattern such as `amazon\..*` now matches nothing: its owner must list the domains.
