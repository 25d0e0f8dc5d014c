# A program started by `run` no longer ignores the signals that its caller ignored

State: open

**Found by** a model tester (clients and connectors).

**How it showed.** After `trap "" INT`, or in a script's background job, `keystead run -- PROGRAM` gave a program that SIGINT ends. Nothing in the vault is at risk.

**Cause.** `exec` keeps an ignored signal ignored, and resets a handled one. The command handles SIGINT, and Go's runtime handles nearly all others before `main`.

**Fixed for** SIGINT: the command notes at its start that it was ignored, and ignores it again before `exec`. SIGHUP was already left alone.

**Open for** the others, such as SIGTERM, SIGQUIT and SIGPIPE. Go reports an inherited "ignore" for those two signals only, and `signal.Reset` does not bring it back.
In the source of Go 1.26, `initsig` (`runtime/signal_unix.go`) replaces each disposition before any code of ours runs, and keeps the old one only in its private `fwdSig`. `sigInstallGoHandler` spares just SIGHUP and SIGINT,
and `sigdisable` restores nothing else. The kernel keeps no trace of it. A `go:linkname` to `fwdSig` was tried, and the linker refuses it ("invalid reference to runtime.fwdSig").
So no supported way exists but code that runs before the runtime, which needs cgo, and the builds do not use that. A caller can set it inside: `keystead run -- sh -c 'trap "" TERM; exec PROGRAM'`.

**Tests.** `obeying.txt`; `TestRunPassesOnEveryIgnoredSignal` shows what is open.

**Cost.** None.
