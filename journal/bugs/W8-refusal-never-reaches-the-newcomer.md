# A refused newcomer was told that nobody had answered

State: fixed

**Found by** the case `reinstall-under-same-name`, which failed now and then on a busy machine: 5 of 25 runs at 49c67af, and 3 of 25 just before this fix.

**How it showed.** `join` under a name that was taken waited 30 s and said "no answer from the inviting device", with no way out.

**Cause.** The sponsor sent its refusal once, as a packet that may be lost, and left at once. Where it was lost was not traced; a connection that is still opening is closed without a flush, which would explain it.

**Fix.** The sponsor stays for a second, and answers each repeat of the request. The case then passed 60 of 60 runs, under more load.

**Test.** `TestASponsorStaysToRepeatARefusal`. It checks the stay, and loses no packet.

**Cost.** A refusing `invite` takes a second longer.
