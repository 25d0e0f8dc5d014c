# A program started by `run` no longer ignores the signals that its caller ignored

State: open

**Found by** a model tester (clients and connectors).

**How it showed.** After `trap "" INT`, or in a script's background job, `keystead run -- PROGRAM` gave a program that SIGINT ends. Nothing in the vault is at risk.

**Cause.** `exec` keeps an ignored signal ignored, and resets a handled one. The command handles SIGINT, and Go's runtime handles nearly all others before `main`.

**Fixed for** SIGINT: the command notes at its start that it was ignored, and ignores it again before `exec`. SIGHUP was already left alone.

**Open for** the others, such as SIGTERM, SIGQUIT and SIGPIPE. Go reports an inherited "ignore" for those two signals only, and `signal.Reset` does not bring it back.
Reading it before the runtime starts needs cgo, which the builds do not use. A caller can set it inside: `keystead run -- sh -c 'trap "" TERM; exec PROGRAM'`.

**Tests.** `obeying.txt`; `TestRunPassesOnEveryIgnoredSignal` shows what is open.

**Cost.** None.
