# A browser's word

## The problem

"Synced" means that another paired device has signed that it stores an edit. A browser can clear a site's storage unasked. An earlier study by a model showed the result:
with the site's data cleared the vault was gone, and the laptop still called the edit synced. I did not repeat that trial; the tests in `test/browsers_test.go` hold the rule.

## Where to say that a device is a browser

| Option | Verdict |
|---|---|
| Nowhere: pair only a browser whose storage is persistent | The study's advice, and no change of format. But persistence comes after installing, can be withdrawn, and WebKitGTK cannot be asked at all |
| A field of the admission | Five ways of becoming a device would each have to carry it: making, joining, recovering, renewing and moving. A sponsor could leave it out |
| **A sixth element of the identity** | Chosen. One function makes identities, so all five have it. The ID and the check code cover it. Other identities keep their bytes, and so their IDs |

Persistence changes, so it is in the statement: the top bit of the byte that says what the signer reads. A further element would have needed a second decoder for the statements that stores already hold,
and would have cost every device a byte. The bit is set for "persistent", so that a program which forgets it fails on the safe side.
Marking such a statement `restored` needed no new bit, but I read that a restored newcomer never counts as arrived, and did not try it.

## What rests on whose word

| Step | Takes the word of |
|---|---|
| Calling an edit synced | computers, and browsers while they are persistent |
| Deleting the store of a vault that was left | computers alone |
| Erasing history | every device, as before |

My first plan was to leave browsers out of erasing too. But a device erases only edits that a peer has, so a laptop with one phone would never have finished a purge, while a laptop alone does.
Erasing keeps the values in the checkpoint, so it destroys no copy of them.

The price: beside one browser that is not persistent, a laptop's edits stay local-only, and `sync` exits 4 and says why. That is the truth.

## Asking for a backup

A vault that only browsers hold asked for a backup for ever. Never to ask again would leave a year's edits in one browser, and to ask at each edit would teach the owner not to look.
So a browser notes its last whole backup, and asks again once that both lacks a change and is 30 days old. The note is not synced, so a second browser asks too. It cannot know whether the file was kept.

## The host

The browser says which device serves its code. It is told so by that host, which is trusted at the pairing in any case; the mark is for a theft that comes later.
It names the host's keys of that day, so a removal follows the host's renewals back, and [assumes the worst](bugs/a-host-that-was-paired-again-leaves-its-browsers.md) where it cannot. An export names no host unless it is asked to, since it may be served from anywhere.

A phone cannot remove itself. So when it removes its own host, the page says that another device must remove it too.
