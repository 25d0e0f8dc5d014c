# The storm, once lateness adds no work

**Questions,** written before the machines were borrowed.

1. One machine cannot play the devices that overload a real mailbox on a real network, and [a model of that](a-storm-that-ends.md) has misled us before. Do the changes against an overload work there? Three fortieths of the event answer that, on 47 machines, with old and new code in turn.
2. If they do, where does the time of [the whole event](where-the-storms-time-goes.md) go now? The three fortieths did not foretell the whole last time, so only the whole can say.
