# Idle devices kept a mailbox overloaded

State: fixed

**Found by** [the whole storm](../where-the-storms-time-goes.md), on the real programs.

**How it showed.** A mailbox that dropped asks was sent four times as much by devices that only stayed online, and stayed overloaded after the crowd had gone.

**Cause.** A lost ask was repeated and then became a dial. A failed dial cost the path, and that a ping and a read.

**Fix.** [A crowded mailbox is sent no more for being late](../idle-devices-in-a-crowd.md). That entry has the designs that failed, and what is still missed at load 4.

**On the way.** The first form dialled after two lost asks on a link with light loss, which `lost-call-costs-no-read.txt` caught.
The random faults also showed an older gap: an answer that had been a second on its way let the next beat pass without an ask, and news was then read just after 30 s. A beat now goes by when the answered datagram was sent.

**Test.** `TestAnOverloadEndsAndIdleDevicesAddLittleToIt`, and those of `thrift_test.go`. Before the fix the same model, at a larger size, did not recover and showed 4.1 times the usual load.

**Cost.** [A port that closes beside crowded mailboxes](ports-that-close-together-pass-for-a-crowd.md) is found later.
