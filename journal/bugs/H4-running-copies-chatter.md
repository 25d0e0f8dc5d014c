# Two or more devices with running copies are not quiet in an idle hour

State: open

**Found by** the simulator, `--copies --datagrams` seed 44000324. It was not tried on the real programs.

**How it shows.** A device sends 62 to 85 small messages in an idle hour, where 60 are allowed. No check of contents fails.

**Cause.** In the traced run each copy greets its peers every ten minutes, through each of three mailboxes, since there is no relay. A third device answers each greeting on each path.

**Not tried.** Greeting more rarely. Those greetings are how a copy learns what its twin has been told in its name.

**What to do.** Run `keystead renew` on each copy.

**Test.** `lab/sim/known/several-running-copies-chatter.txt` fails 7 seeds of 10, and none with one copy.
