# Pairing again answered for the owner

State: fixed

**Found by** a model tester, with the real programs.

**How it showed.** A laptop had an open notice that a stolen phone had paired a machine, and the doubt `unvouched` about that machine. The laptop was removed and paired again. Both were gone, though nobody had answered, and the machine went on getting every edit.

**Cause.** Pairing again makes a new store, and what happened before a device joined is no news to it.

**Fix.** The new store takes over the earlier one's unanswered notices, and whom it doubted.

**Test.** The transcript `thief_leftovers_paired_again.txt`.
