# Far readers take turns on an idle link

State: fixed

**Found by** a model tester (load and distance), on the real programs.

**How it shows.** At 600 ms with no limit, 2 MB reached four readers one after another, the last after about a minute. Readers with slow links of their own took turns too. With every server 1 to 5 s late, 2 MB had not come after 200 s.

**Cause.** An author served one reader at a time unless it got 4 MiB a second. Each window took TCP's slow start for a queue, and likewise any round trip over 2 s.

**Fix.** Readers take turns only once they have met a queue, and only if together they get no more than one does alone. The window stays ahead of TCP's, and up to 12 s count as distance. See [measuring the link](../measuring-the-link.md).

**Test.** Scenarios `far-readers-fetch-side-by-side`, `slow-readers-fetch-side-by-side` and `late-servers-carry-an-attachment`, which failed 20, 20 and 13 seeds of 20 before.
