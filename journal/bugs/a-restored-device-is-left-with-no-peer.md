# A restored device is left with no peer, and never catches up by mailbox

State: fixed

**Found by** a model tester, on the real programs, in 11 households of 30.

**How it showed.** A phone is replaced and retired, and the laptop's disk is put back to before that. The laptop learns from its own slot that the old phone is gone, but not that there is a new one. The two take turns for ever.

**Cause.** The new phone saw a head that it could not open, and put its admission in its own. But it remembered that only in memory, and was not shown that head again. Its next `sync` wrote a head without the admission. The tester's guess, that the laptop writes nothing, was wrong.

**Fix.** The stored sign that a restored peer has forgotten this device, which already raised `unopened`, now also keeps the admission in every head until that peer answers.

**Test.** `a-forgetful-peer-is-shown-the-admission-in-every-head` failed 8 seeds of 8 before.

**Cost.** Larger heads until that answer.
