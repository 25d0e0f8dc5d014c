# After two removals that cross, devices repeat a dismissal every 26 seconds

State: fixed

**Found by** the simulator, in the default seeds 5217 and 11000764. The real programs have not been tried.

**How it showed.** Two devices each count the other as out, and one of them goes on calling a third that is gone. The other sent 138 to 1,390 messages in an idle hour. Nothing is lost, and no answer is wrong.

**Cause.** A call from a device that is no peer is answered with "who are you?", on every path. The caller answers that with a dismissal, which the asker rejects, since its sender is not paired. Neither remembered it.

**Fixed so far.** From 20 minutes after the last change, a call for others is not answered by a device that is removed. Nor is it for an hour after its sender, a known member that is not paired, has sent a dismissal.
A call that names the device is always answered. The scenarios `crossed-removers-call-a-third` and `removed-device-overhears-a-strangers-calls` failed before.

**Cost.** Such a device can hear an hour later that the paper key has sided with the caller, if it missed the caller's word and no mailbox has that.

**The rest.** A caller under keys that the asker did not know was still asked, 700 times an hour. The asker now takes the caller's name from the admission in its dismissal, and remembers that too.
A caller that can meet nobody answers with a dismissal, where it was silent. Credentials do not count, so [strangers](W2-strangers-never-meet.md) still meet.

**Left out.** Asking any caller only once an hour, after 20 minutes in vain. Strangers behind a server that passed only calls would then not meet within 30 s of its mending.

**Tests.** The scenarios `crossed-remover-renews-and-calls` and `calls-for-old-keys-go-unanswered`, which failed before. [Two longer scripts](untraced-chatter-on-fourteen-mailboxes.md) still fail.

## A suspended asker

`--datagrams` seed 770011 showed the same loop, with some 430 to 700 messages an hour, and fails on 0.7.0 too. The asker was suspended, and the caller, which did not know its keys, answered with credentials.
A device that is out can do nothing with those, yet they did not count as a dismissal, so it asked at every call.

**Fixed.** On such a device they now count. It costs the same hour as above, and a call that names the device is still always answered.

**Test.** The scenario `suspended-device-overhears-a-strangers-calls` failed 14 seeds of 20, and now none.
