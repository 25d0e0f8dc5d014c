# A slot dropped left pages that only seemed to be replaced

State: fixed

**Found by** [the simulator's check of left edits](../checking-left-edits.md). Neither was tried on the real programs. A confirmed page stays for its week, unless the plan has all of it. Twice that test was wrong.

| Seed | Story | Cause | Now | Scenario |
|--:|---|---|---|---|
| 26761 | B leaves an edit, which its peer confirms. B is put back, saves, syncs, and is put back again | The new edit had the old one's number, and its page passed for the old page | Numbers count for nothing where an author has used one twice | `a-page-of-another-branch-supersedes-nothing` |
| 26900 | D leaves a backlog, and later relies on a supplier. D is lost, and the supplier drops the pages at home once they are confirmed | What a plan left to a supplier counted as had | An author keeps the pages that it has uploaded | `an-author-keeps-its-pages-beside-a-supplier` |

Why that supplier dropped the pages of a removed author was not traced. They are lost that way only if their author had never uploaded them.

**Cost.** Such pages take spare room in the slot for their week. Nothing more is uploaded.
