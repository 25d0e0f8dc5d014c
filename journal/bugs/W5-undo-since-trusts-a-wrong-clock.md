# `undo --since` goes by the author's clock, even if that is known to be wrong

State: open

**Found by** a model tester (leads): `undo-since-trusts-wrong-clock`.

**How it shows.** With a phone that is an hour fast, `undo --device phone --since T` also undoes a good edit from before T. With one that is slow, the bad edit stays. `status` knows of the skew, and `undo` says nothing of it.

**Cause.** `internal/cli/log.go` compares T with the author's stamp, although the device knows when it stored each edit. `undo --paper --since` goes by the same stamps.

**Tried.** Nothing yet.

**Test.** `TestUndoSinceGoesByWhenEditsWereMade`, of the fast clock.
