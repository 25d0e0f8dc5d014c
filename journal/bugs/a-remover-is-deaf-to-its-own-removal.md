# Removing a stolen device made its remover deaf to its own removal

State: fixed

**Found by** a model tester, on the real programs. 0.6.0 has it too.

**How it showed.** A thief pairs a machine with the phone, which removes the laptop, and the NAS hears that. The owner then removes the phone on the laptop. In turns by mailbox, the laptop stayed paired with no alarm, and gave an old password.

**Cause.** The laptop takes no word from a machine whose sponsor it has removed, and the NAS left the word to that machine.

**Fix.** A device answers a removed one whose deposit has a removal that it lacks.

**Test.** The scenario `remover-hears-that-an-heir-has-removed-it`, which failed 5 seeds of 5 before.

**Cost and limit.** One more reply. The laptop raises `removed`, which leads to the paper key. The NAS raises nothing, since it cannot tell which side is the thief's.
