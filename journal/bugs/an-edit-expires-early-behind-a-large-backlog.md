# An edit can expire early behind a large backlog

State: open

**Found by** a reading of [an earlier fix](a-fresh-edit-expires-with-an-older-part.md).

**How it shows.** Over 256 KiB of older pages are sent again only once they are three and a half days old. An edit that is left just before then lasts about as long, and not a week. Its reader knows that it is behind.

**Fix.** None was built. Sending them sooner costs much while a peer is in a drawer. The mailbox could renew what a check-in keeps.

**Test.** `known/edit-expires-behind-a-large-backlog`, expected to fail.
