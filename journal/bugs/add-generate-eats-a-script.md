# `add --generate` ate the script that ran it

State: fixed

**Found by** a model tester, who was trying an earlier fix.

**How it showed.** Under `bash <script`, the refusal of input on stdin took 4,096 bytes of the script. The shell went on in the middle of a comment. No release had this.

**Cause.** The check for input read a whole buffer.

**Fix.** It compares a file's offset with its size, and asks the system how much a pipe holds.

**Test.** The transcript `doubtful_input.txt`. The code for macOS and Windows is only vetted.

**Cost.** None. Such a script still needs `</dev/null`.
