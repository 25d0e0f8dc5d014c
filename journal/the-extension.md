# The extension

## The problem

[The web app](the-web-app.md) cannot fill in a login, and its host can change its code. The native host needs a daemon, which a phone has not got.
An earlier study by a model ran the device in an extension that filled a lone login at any click, with no screen. Its findings are marked below.

## Where the owner chooses

The rule: a page learns nothing of the vault without the owner's tap.

| Option | Verdict |
|---|---|
| Fill at a click on the field | The study's. Any click that a page can steer gives the login away |
| A list drawn in the page | One tap fewer. But the page can make it transparent and move it under a tap, and its size tells how many logins there are. Not built |
| The toolbar's popup alone | Safe, but on Android it is deep in a menu, and neither browser's driver lists it as a tab |
| **A button in the page that only opens a window of the extension's** | Chosen. The button is the same whatever the vault holds, so a stolen tap opens a window and no more |

A page still decides when that window opens, and could time it for the second half of a double click. So a card takes no tap for its first half second.

Other managers offer to save only what they do not have. That lets a page send a guess, and watch for the offer. Here the script in the page offers whatever it did not just fill in, and only the window says "has this login already". The price is a needless offer after a known password is typed by hand.

## Which site asks

The window has each frame open a port to it. The browser names that frame's origin, and a port ends with its document. The frame's word for its path counts only within that origin, where a page can change its path anyway. A sandboxed page has no origin, and gets nothing.
The native host's code for offers and updates moved to `app/autofill`, and its tests passed with one name changed. The extension's side remembers nothing: a choice names a version, and each fill or save looks the address up again.

## A new password

At first one waited in memory, with the offer to save it. A phone may stop the browser while its owner reads the site's confirming mail, and the site would then have the only copy.
Writing it into the account's record at once would replace a good password by one that the site may refuse. So it is saved as a draft under `generated/`, which can be filled in, and goes to the trash only when another record has its password. That also removed every special case from `unsaved.js`. A password that a site refused stays there until the owner deletes it, so a draft [must not pass for the login](bugs/extension-draft-passes-for-the-login.md).

## Where the device lives

| Option | Verdict |
|---|---|
| Firefox, manifest version 3 | It ended the idle background page, and the next fill failed. The study's finding; not tried again |
| **Firefox, version 2** | Chosen |
| Chromium's service worker | It can start no worker, and ends when idle |
| **Chromium's offscreen page** | Chosen. It can use no tabs or windows, so `opener.js` does that, with its state in `storage.session` |

The page reaches the device by a port. A `BroadcastChannel` would need no Base64, but does not tell when the other side has gone.

## What I guessed wrong

- Firefox keeps a port open while it keeps a page for Back. A fill for a page that had been left was never answered. The frame now closes its port at `pagehide`.
- Firefox names a tab's address only to an extension with permission for that host, even to one whose script runs there. Without it, every form seemed to be in another site's frame.
- The news of a save came before the save's own answer, and redrew the card as "has this login already". Outcomes are now state, not marks on a card.
- A site's modal dialog disables all outside it, the offer to save included. That now goes inside the dialog, and is put back each second, since the site may remove it.
- Firefox refuses WebAuthn for the extension's own origin, and takes any site's name for which it has permission. It gets `keystead.invalid`. Its virtual authenticator counts as a security key, so its test drops the demand for one that is part of the device.

## Measurements

Firefox 153 and Chromium 156, headless, on four cores of a busy machine, with 3,000 records and the vault unlocked. Each is the median of 15 fills, and the worst, by the pages' own clocks.

| From, to | Firefox | Chromium |
|---|---|---|
| The tap on the button, to the window's first byte | 186, 310 ms | 29, 48 ms |
| That tap, to the list | 315, 483 ms | 185, 270 ms |
| The choice, to a full field | 24, 44 ms | 17, 22 ms |

A choice does the same lookup as the list, so the vault is about a tenth of the wait. The rest is opening a window and loading its scripts. With the half second in which a card takes no tap, the owner can choose after 0.7 to 0.8 s. I did not tune it.

| Check | Result |
|---|---|
| The whole browser killed during a run of saves, with no other device online | 40 kills in each, over 136 and 172 saves: no confirmed save was lost |
| 50 s with no page of the extension's in sight | Both still filled, without unlocking |
| A second build, from another folder and with an empty build cache for the device | The same two hashes. Each package is 8.6 MB |
| addons-linter 10.17.0 | No error, warning or notice |
| The test, with a guard taken out | It fails without the check of a port's sender, that of a frame's origin, or the lock |
| The test's time | 45 to 51 s alone on four cores. Beside its package's other tests, on a busy machine, that package took 81 and 77 s, and 65 and 74 s without it |

Not tried: a phone, a real site, a signed package, the camera, a private window, and the toolbar's button itself, which no driver can press. The test opens the address that it would.
