# Debian 12's extension fills one site's login into another site's form

State: open

**Found by** a model, with the real programs and the unchanged extension in Firefox.

**How it shows.** A stranger's page shows the bank's login page in a frame, and adds a form of its own a moment later. One click on the extension's icon in that form fills in the bank's password.
The same goes for a stranger's frame in the bank's page. Without the bank's form in the tab, neither gets anything. A site that forbids framing should be safe from the first way only.

| Extension | The stranger frames the bank | The bank frames the stranger |
|---|---|---|
| 1.8.4, from Debian 12 | filled | filled |
| 1.10.5.1 | not filled | not filled |

**Cause.** The extension keeps one list of logins for each tab, and gives it to any frame that asks. The host is never asked about the second address. The later version looks nothing up for a frame of another origin.

**Why it is open.** The host cannot see that request, and a request names neither its tab nor the extension's version. These were reasoned, not run:

- Sending the notice of a lock after each lookup empties the tab's list, but also that of the page which asked.
- Putting the notice first in every list costs a click, and still offers the login in the stranger's form.
- The old version could be told by its habits, such as sending no `test-associate` before a lookup, and refused. That is a guess from behaviour, and it is the only version that Debian 12 has to test with.

A second reading of 1.8.4's source found no cautious answer either. It serves a frame from the tab's list whenever that is not empty, and builds the list anew from the host's entries, so no reply is used once and not kept.
A lookup has only the frame's address and the form's, so the bank's page alone and the bank's page in a stranger's frame ask in the same words. The host can refuse both, or serve both.

A third reading agreed. Any cure by the host would have to stop 1.8.4 from filling a plain page, which is its job.

The manual and `browser install` tell owners to take the extension from their browser's store.

**Test.** The last step of `TestTheRealExtensionInFirefox`, with version 1.8.4.
