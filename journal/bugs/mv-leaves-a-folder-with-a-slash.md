# `mv` left a folder whose name begins with a slash

State: fixed

**Found by** a model tester, who was trying an earlier fix.

**How it showed.** `mv /prod/db /prod/db-old` gave `prod/db-old`. No release had this.

**Cause.** A first slash always stood for the top.

**Fix.** It is kept if a folder of that name exists.

**Test.** The transcript `doubtful_input.txt`.

**Cost.** None.
