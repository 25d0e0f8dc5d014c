# A prompt saved half of a pasted key

State: fixed

**Found by** a model tester, who was trying an earlier fix.

**How it showed.** A one-time key on two lines, pasted at `add --totp`, was saved without its second line. Lines of a paper key that came 20 ms apart reached the shell.

**Cause.** A single prompt dropped the rest of a paste unseen, and did not wait for its further pieces.

**Fix.** The prompts for a one-time key, the paper key and a file's password wait for 0.3 s of silence, and refuse a second line.

**Test.** `TestHalfOfAPastedKeyIsNotSaved`. The wait depends on timing, so only the tester's script checked it.

**Cost.** 0.3 s at those prompts. The prompt for the passphrase does not wait.
