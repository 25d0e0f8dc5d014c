# The page in two browsers

The page's tests ran only in Firefox. An earlier study by a model used it in Chromium, and found that a covered password was copied as bullets, among nine harmful faults. One hung browser test had also cost a whole run of CI, with no word of what it waited for.

## Driving Chromium

Only the last option was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Playwright | The tests would be rewritten in a second language, away from the Go helpers that run devices and servers, and it wants its own build of Firefox |
| Chromium's own protocol | No further package, but a second implementation of every click, key and file |
| WebDriver BiDi through chromedriver | Chosen. The calls that drive Firefox work unchanged, so only starting differs |

Each test is one function, which runs in both browsers side by side. Running all tests at once would be quicker, but would start over forty browsers beside the other packages' tests.

The first run in Chromium passed 40 of 42 tests. Both failures were one difference: Firefox reads a file as it is now, while Chromium refuses one that has changed since it was chosen. The import's preview then said "Choose it again" with no box to do that in. A wrong guess: that choosing the same file again would do. Under the driver it counts as no change, so the page now empties the box.

Two steps look inside Firefox, at its downloads and its closed tabs. Chromium runs the rest of each, so a reopened tab is tested in Firefox alone.

## What failed by chance

- chromedriver, given port 0, takes a free port in IPv6 and gives up if that number is in use in IPv4. That happened once in some 120 starts, at a load of about 200. That one error now starts it again.
- Foreseen, and not seen: a test that stops its servers cannot count on their ports being free later. It carries a bundle instead.

## Bounded waits

The waits with no end were for a browser's first line, its socket, each command, the address that `ui` prints, a pairing code, the end of `ui` and of `invite`, and three goroutines. Each now fails after 60 s, and names what it waited for.

## The order of the list

The list was in the order of bytes, with "Zoom" before "amazon". A full collation would add its tables to every binary, and need the owner's language. The list now uses the folding of case and accents that search uses. That sort takes 25 to 34 ms for 100,000 paths, in three runs on a busy machine. Commands keep the order of bytes, on which scripts may rely.
