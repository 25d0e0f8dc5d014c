# A peer waited for edits that a restore had lost

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** The phone hears of the laptop's edits, and does not get them. The laptop's folder is put back to before them. The two reach one head, and the phone's `sync` failed for a week, or until the laptop took new keys.

**Cause.** A device [remembers every tip that a peer has stated](a-copy-hides-what-the-other-has-stated.md), since a copy of that peer may still have the edits.

**Fix.** A folder that is behind its own second copy of the head knows that it made those statements itself. Its letters disown their counters, and peers stop waiting.
A whole disk cannot tell that from a copy which is switched off. So the doubt stays, and names `forks ack` on the restored device, which disowns them too.

**Test.** `TestAPeerWaitsForLostEditsUntilTheyAreDisowned`.

**Cost.** A few bytes in each letter of a device that was once restored.
