# The page on a phone

**Problem.** The page fitted a phone's width, and little more. In trials by a model, acting as a user, buttons were 28 to 36 px, Back skipped straight to the list,
quick taps were dropped, and boxes did not grow. Imported cards showed as masked fields such as `expMonth` in alphabetical order, `visa` found nothing,
there were no folders or favourites, the list came 50 rows at a time, and advice named commands that a phone has not. Those findings were not measured again.

Nothing here has run on a phone or with a screen reader. Every screen that a test pictures is now checked at 380 px for controls under 44 px, boxes with text under 16 px, and controls with no name.
axe-core was run by hand on 21 screens in Chromium. It found two skipped heading levels, which are mended.

## Decisions

Options that have no figure were reasoned about, and not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Each product names a card's fields its own way | One place in a form answers to several names (`app/kinds`) | Renaming on import leaves earlier imports as they are, and a second import would see every field as changed |
| An expiry or a street is hidden in listings | The page uncovers it, in a record of that kind alone | A longer list of open names would uncover a hidden `city` on a login, which may be a security answer. Only `brand` and `cardType` became searchable |
| How the list knows kinds and favourites | `Vault.Labels` reads three facts from each record | `List` builds a whole summary of each. An index would be more state to keep right through merges |
| The order | By name; first what begins with the search, then favourites | By path put all of `Home/` before `Money/`, which nobody scans for |
| A long list | Rows of one height, of which 80 exist | Pages cannot be flicked through. Appending rows grows without bound, and each sync would fetch them all again |
| Back | One history entry for each step inwards, added at the tap and never taken away at one | Taking it away is asynchronous, and races with the next tap. One entry that is put back after each Back is what browsers learn to skip. The price: one press may do nothing |
| Quick taps | Buttons that change nothing take every one | The others still drop a double click, whose second half would settle the next conflict |
| Copying | The clipboard gets a promise within the tap | Safari is documented to refuse a write that comes after the answer. That was not seen here |
| Sites' icons | A coloured letter | Fetching one tells somebody what the vault holds |
| One-time codes and notes | Covered until Show; a code then follows on for a minute | Showing them at once would give the tab a secret unasked |
| Advice | The page words each remedy itself, and drops from errors any clause that names a command | The library's words stay behind a fold, on a machine that has the command |

## With 30,000 records

`BenchmarkSearch`, before and after, in turn: the range of three means of 20 requests, in ms. It had four cores of its own, but the machine's load was over 100, and [the earlier code](page.md) took a third as long on a quiet one.

| | No words | No hit | One hit | A third match | All, by path | All, by a field |
|---|---|---|---|---|---|---|
| Paths alone, 50 rows | 39 to 59 | 25 to 35 | 27 to 41 | 48 to 66 | 48 to 54 | 118 to 142 |
| Labels, ranking, 80 rows | 59 to 79 | 37 to 47 | 25 to 48 | 31 to 59 | 50 to 57 | 111 to 148 |

So the whole list costs some 15 ms more, since it now reads each record's fields. Nothing else stands out from the noise.
Labels were then no longer sorted by path before being ranked. In three more pairs of runs the whole list took 34 to 52, against 45 to 66, and less in each pair.

In Chromium at 390 by 844, on the same machine, the page had 1,464 elements wherever the list stood. From a key to the next frame took 72 to 87 ms for one hit, and 127 to 203 for a full window.
With the page's thread slowed fourfold that was 157 to 297, and 379 to 967, so drawing matters as much as searching. That thread's CPU time for one full window, in three runs of ten:

| | ms |
|---|---|
| As first written | 81 to 90 |
| **`content-visibility` on each row** | 58 to 65 |
| Also icons that are cloned, and no inherited variable for the offset | 66 to 76 |

The second change gained nothing that showed, and was measured a minute later, not in turn. A 60 Hz frame is 17 ms, so this is far from the limit: most of the rest is building rows that are out of sight.

In the web app, where the search too runs in the browser, from a key or a jump of the scroll bar to the next frame (five tries each, before that last change to the labels, at a load of 60 to 110):

| Records | One hit | A full window | A jump |
|---|---|---|---|
| 3,000 | 38 to 54 | 101 to 211 | 108 to 171 |
| 30,000 | 109 to 241 | 202 to 417 | 208 to 409 |

Each window reads every record again, so a hard flick through 30,000 shows blank rows for that long. Keeping the order between calls would end that, at the price of a copy of all names that each edit and lock must clear. It was not built.
That trial also found [a lost dialog](bugs/a-long-import-on-a-phone-lost-its-preview.md).

## Wrong guesses

- That an address could be shown as it is. Listings hide its path, so most imported logins had no link, and an empty box in the editor. The link now goes to the site, and the box shows the masked text.
- That the news of an edit would redraw a record soon enough. A Delete straight after a Move was refused as out of date. Each action now ends only once the record shows as it has become.
