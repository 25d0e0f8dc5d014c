# A progress line overwrote the question of `recover`

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** On a terminal, "reading FILE: 1.4 MB, 3 seconds" replaced "Is that the backup that you expect? [y/N]" and counted up. It looked hung, and Enter refused the recovery.

**Cause.** Only hidden prompts told progress to wait, and only some messages cleared its line.

**Fix.** Progress, questions and messages share one `screen`. Every prompt and every `say` clears the line and keeps it away.

**Test.** `TestTerminalKeepsAQuestionOnTheScreenAndChecksTheSigner`.
