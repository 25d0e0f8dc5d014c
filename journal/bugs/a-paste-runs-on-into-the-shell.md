# A key pasted at a hidden prompt ran on into the shell

State: fixed

**Found by** a model tester.

**How it showed.** `set` read two lines of an SSH key. The shell showed and ran the others, and kept them in its history.

**Cause.** Nothing took the rest of the terminal's input.

**Fix.** Each hidden prompt drops what is left, with the echo still off. One flush would miss a paste that comes in pieces, so once there is any it reads until 0.3 s of silence. Windows only flushes; that was compiled and not run.

**Tests.** `TestAPasteAtAHiddenPromptIsNotLeftForTheShell` failed before.

**Cost.** What is typed ahead of a hidden prompt's end is lost.
