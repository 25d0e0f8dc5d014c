# Unlocking with no terminal, and locking when the owner leaves

**The problem.** A model that tried a day in the browser was locked out 15 minutes after each unlock, and was then told to run a command. A passkey's request showed nothing. A laptop that slept kept its keys in memory until it woke.

These were decided by reasoning and by reading the extension's source. Only the chosen sides were built, and nothing was timed.

## The prompt

| Option | Verdict |
|---|---|
| Open the page | It answers requests already. But each prompt would be a new tab, and a passphrase that a web page has led to is what a forger imitates |
| A window of our own | It needs a toolkit, and so cgo, in a program that has none |
| `zenity` or `kdialog` | They have lists, but read markup in a site's text, and differ on each desktop |
| `pinentry` | Chosen. It is made for secrets, comes with GnuPG on most desktops, and has one protocol everywhere. It has no list, so passkeys are shown in turn |

The browser's host opens the window, since a daemon that systemd started may have no display. For a passkey it is one more client of the daemon's queue, so the command and the page still answer, and the window then closes. One window is open at a time.

Only a request that the extension marks as the owner's click opens the prompt to unlock. The extension asks for the vault's state without that mark before it passes on a passkey's request, and gives up if it is locked. A page's loading looks the same, so a passkey's request cannot unlock.

I expected Return to confirm. In `pinentry-gtk-2` it refuses, which is the safer, and a test holds that. Other pinentries were not run.

CI clicks the unlock button of Debian's extension, 1.8.4, in Firefox, with a script in place of pinentry. One such run with 1.10.5.1 also unlocked, filled in a sibling's login only after a click, and made and used a passkey with verification required.
That took a changed copy of the test, which is written for 1.8.4: the newer popup closes at the click, and the driver takes the newer list's text for hidden.

## Filling and auto-lock

The extension fetches a page's logins as it loads, and never says that it has filled them in.

| Option | Verdict |
|---|---|
| No look-up counts, as before | The owner is locked out while at work |
| Every look-up counts | Any page with a form keeps the vault open |
| Each site counts once between two locks | It is bounded, but fails someone who works in one site |
| A look-up counts if it hands over the page's own login or code, for eight hours from the last other use | Chosen. A page that reloads itself costs a working day at most, and the screen's lock usually ends that sooner |

## The screen and sleep

No one signal covers the desktops. The daemon takes `ActiveChanged` from five screensavers on the session's bus, and from logind a session's `Lock`, its `LockedHint` and `PrepareForSleep`. It holds a delaying inhibitor, so the keys go before the machine sleeps. A service belongs to no session, so any session of its user counts.

It does what `lock` does. A gentler lock, which spared commands that have the passphrase, would leave keys in a sleeping laptop. The price is that a long command can exit 3, and that scripts are locked out behind a locked screen; `ignore-screen-lock` is for those.
It uses godbus. Reading `dbus-monitor`'s output would have needed no library, but cannot hold an inhibitor. With no `DBUS_SESSION_BUS_ADDRESS` it connects to nothing, so a server is as it was.

The tests run the real daemon on two `dbus-daemon`s of their own, and play the screensaver and logind. No real desktop or logind was run. macOS and Windows have no such lock.

## The launcher

`ui` ran until it was stopped, so each click in a menu would have left a process. Handing a new address to the first process would have needed a second socket. With `--until-closed` it ends ten minutes after the tab's last call instead.
GLib's `gio launch` starts the entry in a test, with paths that have quotes, backslashes, `$` and `%`.
