# Old versions of the extension fill one site's login into another site's form

State: fixed

**Found by** a model, with the real programs and the unchanged extension in Firefox.

**How it showed.** A stranger's page shows the bank's login page in a frame, and adds a form of its own a moment later. One click on the extension's icon in that form fills in the bank's password.

**Cause.** The extension keeps one list of logins for each tab, and gives it to other frames without asking the host. Its history has a check of the frame in 1.8.11. The next version lets in any host name that ends like the site's, and 1.10.4.1 compares origins.
Each of these ran once in Firefox ESR 153, with the bank at `bank.test`:

| Version | Framed by `stranger.test` | Framed by `mybank.test` |
|---|---|---|
| 1.8.4 (Debian 12's), 1.8.10 | filled | filled |
| 1.8.11 | not filled | not filled |
| 1.8.12, 1.9.7, 1.10.4 | not filled | filled |
| 1.10.4.1, 1.10.5.1 | not filled | not filled |

**Fix.** The host refuses every version before 1.10.4.1 but 1.8.11, and the extension's popup shows why. No request names a version, but Firefox lists it in its profile's `extensions.json`, also for a copy in the system's folder.
The host finds the profile by the lock that its parent holds open. It refuses on that evidence alone, so a good version is never shut out.

**Not taken.** These were read or reasoned, not run.

- The notice of a lock after each lookup empties the tab's list, but only after a stranger could have taken it, and empties the asking page's too.
- A notice first in every list costs a click, and still offers the login in the stranger's form.
- 1.8.4 sends no `test-associate` before a lookup. But later versions with the fault do, and a future one might not.
- The requests' fields tell nothing: `connectedKeys`, marked for removal, is in every version since 1.4.7.

Three earlier readings gave up because they looked for the version only in the protocol.

**Test.** `TestNoInstalledExtensionFillsAcrossFrames`, `TestOnlyAnExtensionThatIsListedAsOldIsRefused`.

**Cost.** Owners of those versions must take the store's. Each request reads one file. [Where no such list has the extension](browser-temporary-extension-is-not-checked.md), it is not checked.
