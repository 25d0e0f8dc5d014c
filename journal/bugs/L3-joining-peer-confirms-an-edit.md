# L3. A joining peer confirms an edit

State: fixed

**Found by** a model tester (pairing), in `joining-peer-confirms-edit`.

**How it showed.** A sponsor died just after an admission. A third device called a password synced on the word of the newcomer, which could be neither read nor recovered.

**Cause.** A peer was taken to be joining only if its admission was in this device's history. That is not so exactly when the newcomer cannot finish.

**Fix.** A peer counts only once its tips reach its admission, or it has signed a revision. One that ends joining without its admission signs an empty hand-over to show that.

**Test.** The scenario `synced-not-by-a-joining-peer`: 5 of 5 seeds fail without the fix.

**Cost.** Such a newcomer confirms nothing until it has been unlocked once. One on 49c67af confirms nothing until it writes.

## Changed tests

The simulator's `synced` check is stricter: it takes no claim from a joining peer that has yet to reach its admission.
