# Control-C saved half of a pipe, and an empty pipe emptied an attachment

State: fixed

Cases: `L9-control-c-saves-half-a-file`, `L9-attach-from-failed-pipe-empties-file`, `H6-pipe-between-commands-fails`.

**Found by** model testers (cli, leads). A reading found the last two points below.

**How it showed.**
- Control-C on `producer | keystead attach doc -`, or `set`, saved what had arrived over the whole value, often while saying "interrupted".
- A producer that failed at once replaced an attachment with nothing, and the command exited 0.
- With no daemon, `attachment get a f - | attach b -` failed after 5 s.
- An interrupt after a change had been sent said only "interrupted", though the host went on to save it.
- `bufio.Reader.ReadLine` returns half a line and drops the error that cut it.

**Cause.** Control-C ends the producer too, so the end of the input races the signal, which passes through a handler and two goroutines.
`attach` also streamed its pipe inside a call, and a host that is closing waits only 5 s for a call.

**Fix.** Every file that a command reads goes through `input`. At the end of anything but a plain file it waits 5 ms, sends itself SIGWINCH, and
waits for that to come down the same channel. Signals are delivered lowest first, so an earlier SIGINT, SIGTERM or SIGHUP has been acted on by then.
`attach` reads a pipe whole before it opens the vault (but see H6-slow-pipe-meets-auto-lock.md), and refuses to empty a file without `--allow-empty`, as `set` does.
A call that is abandoned after its request is an `ErrInterrupted`, and the command says that the change may have been saved.

**Not taken.** A pause alone is a guess about the scheduler. The marker alone misses a signal that is sent a moment after the pipe closes.
Closing stdout before letting go of the vault does not end the pipe when a shell holds it too.

**What no program can tell.** A producer that dies by itself part-way looks like one that has finished.

**Tests.** `TestAnInterruptThatEndsTheInputSavesNothing`, `TestAnInterruptAfterTheRequestSaysThatItMayHaveRun`, `whole_input.txt`.

**Cost.** 5 ms for each command that reads a pipe to its end, `set` among them. `attach` holds a piped file in memory, 100 MiB at most. Windows has the pause and no marker.
