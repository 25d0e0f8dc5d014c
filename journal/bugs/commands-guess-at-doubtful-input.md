# Commands ignored, cut or misread their input

State: fixed

**Found by** model testers.

**How it showed.** `add --generate` ignored a password on stdin. `set` cut a binary key's last byte if it was a line feed. `mv x /home/` made a nameless folder, and `mv PATH~ID folder` kept the ID. `generate -l 0` gave 24 characters, and `history --field nope` exited 0. `export x.csv` altered passwords that look like formulas.

**Cause.** Each took a guess or a default where the input said something else.

**Fix.** `mv` reads its target from the top and drops the ID. The others refuse, and say what to give. Keeping the doubtful line whole was the other option for `set`, but would add a line end to a password in Latin-1.

**Tests.** `doubtful_input.txt` failed before. `move_rival.txt`.

**Cost.** `add --generate` in a loop that reads stdin needs `</dev/null`. It waits a second at a silent pipe, and misses input that comes later. A rare binary key must be attached.
