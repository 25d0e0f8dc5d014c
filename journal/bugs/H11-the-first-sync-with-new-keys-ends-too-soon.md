# The first sync with new keys ended while a peer was still learning them

State: fixed

**Found by** `recover_syncs_first.txt`, which failed in 12 of 32 runs side by side on a busy machine. Nothing was lost, and no synced edit of the owner's was held.

**How it showed.** After a recovery that left a device out, `sync` ran beside a peer that was online and had that device's last edit. In 7 runs it exited 0 with the peer "never heard from", and `held` did not list the edit.
In 5 it exited 7, behind that peer.

**Cause.** Both had one, as traces of the messages showed. The peer turns the unknown keys away, is called, asks who is calling, and only then gets their admission. None of that counts as an answer.
So the round gave it up after the usual 100 ms, and ended on the mailboxes' word; the meeting took about 130 ms. If the peer's statement came between the round's verdict and the command's last look at the status, the exit was 7.
Datagrams were first suspected of that second form.

**Fix.** A round that a command waits for gives such a peer 2 s, as it does a busy one. It does so if the peer has just shown that it does not know these keys, or if no peer knows them and no server says that the channel is empty.
The script, unchanged, then passed 128 runs of 128.

**Cost.** Servers of earlier releases do not say that a channel is empty. With those, each `sync` under new keys takes 2 s until one peer has heard of them.

**Not chosen.** Having the script sync until the edit comes would have hidden it. Sending the admission at the first refusal would save about 100 ms, and leave the same race on a slower peer.

**Test.** `TestARoundWaitsForAPeerThatIsLearningWhoThisDeviceIs`, whose three waiting cases failed before.
