# Fewer words

**Problem.** A model that played a newcomer met 53 commands in `--help`, a `status` with no conclusion, and, behind a hotel's firewall, three warnings and an error of over 400 characters from one `sync`. None of them said that the edit was safe. Those are that trial's counts, of 0.7.0, and were not taken again.

| Part | Chosen | Not taken |
|---|---|---|
| Help | The root's help prints 15 commands, and `help all` the old list | Marking the rest hidden, which also takes them out of completion and of "did you mean" |
| `status` | One line first: the gravest trouble and a next step. The order is alarm, disk, membership, doubt, no peer, local-only, and then the lesser ones | Moving servers, pairings and erasing behind `--verbose`. Existing scripts read those lines, and a pairing is how an owner notices a thief |
| `sync` with no network | One error and one hint, where there were two warnings beside them. It names the devices that were not heard | Dropping the warnings in all cases. When some path works they are the only word of a shortfall |
| "Needs 2 of 3 mailboxes" | The round's error carries the counts apart from its text, and only `doctor` prints them | A second wording in the command, which could drift from the doctor's |
| Progress | On a terminal alone. `status --check` now has it too | A line every 5 s in a log, as before: cron mails whatever a job prints |

`ok` claims only that what is here is on another device too. A device cannot know of edits that it has not heard of, and `sync` is the command that makes that claim.

Left as it is: a save beside a daemon still says "local-only", since to wait for a peer would slow every script; and the network flags still repeat on several commands.
