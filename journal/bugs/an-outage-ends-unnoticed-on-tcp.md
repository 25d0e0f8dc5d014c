# Without UDP, the end of an outage went unnoticed for seconds

State: fixed

**Found by** [a survey of bad days](../bad-days.md).

**How it showed.** A device on TCP alone took 5 to 18 s to deliver after an outage, where most took 1 s.

**Cause.** Three.

- Redials book their turns ahead. When a visit to the outer mailboxes ended, their turns stayed booked, and nothing was dialled for up to 12 s.
- If an outer mailbox was the first to be reached, its handshake began a round. That ended the visit, and the device hung up before the welcome that would have ended the outage.
- Each dead server held up the next path for 3 s.

**Fix.** A path gives its turn back. A visit lasts until that welcome. While answers are prompt, a path holds up the next for 0.6 s.

**Test.** `TestAConnectionThatEndsAnOutageIsKeptUntilItsWelcome` failed before. `TestPathsThatAreGivenUpLeaveNoGapInTheRedials` and two rows of `TestWhoseTurnItIs` came with the code that they call.
