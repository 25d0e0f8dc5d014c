# After an outage, an author that was awake was taken for a sleeper

State: fixed

**Found by** one seed of `TestOnePathThatDeliversIsEnough`, after [a change of timing](../what-a-return-sends.md).

**How it showed.** Four devices returned from an outage, and only a mailbox carried their letters. Every peer had the author's edit within 5 s, but 30 s later the author still showed it as local-only.

**Cause.** After an outage, word for a peer that has not come waits for up to 100 s, and then wakes nobody. The rule took every such peer to be asleep, even one whose deposit had only just been made.

**Fix.** Word does not wait for a peer whose latest statement was signed in the last 25 s of the outage, or since. Light devices go by a notice of its check-in.

**The price.** Such a peer gets check-ins with a notice, as at any other time. If its clock is over 25 s behind, it still waits as before.

**Test.** The scenario `an-awake-author-hears-by-mailbox-after-an-outage` failed 19 seeds of 20, and now none.
