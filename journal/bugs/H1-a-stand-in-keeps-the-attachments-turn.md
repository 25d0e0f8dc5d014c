# Attachments are never deposited once their mailbox has gone on standby

State: fixed

**Found by** seed 14 of the scenario `file-is-deposited-after-renewal`, in a build with an unrelated trial.

**How it shows.** A file is on its way to a stand-in when the usual mailboxes answer again. No mailbox then gets that file, or any later one, for as long as the stand-in's path stays open.
A peer that is away has the record, and reports the attachment as missing.

**Cause.** Attachments go to one mailbox at a time, which gives up its turn when it is found to have them all. One on standby is never asked that.

**Fix.** Going on standby passes the turn on, as closing and refusing did already (`passTurn`).

**Test.** The scenario `file-leaves-a-stand-in-that-goes-on-standby`, which failed in ten seeds of ten.
