# A clock that was put right gave a server a new month's allowance

State: fixed

**Found by** a model, in reading the code. It was not tried on the real programs, which take no clock but the machine's.

**How it showed.** A server starts with its clock in the previous month, and the clock is then corrected. The month's count fell to zero, so the bill could double.

**Cause.** Any step from one month to the next began a new count. That rule is for a file whose date lies far ahead.

**Fix.** It applies only while the file's month is still to come.

**Test.** `TestAClockThatIsPutRightBeginsNoMonth`.
