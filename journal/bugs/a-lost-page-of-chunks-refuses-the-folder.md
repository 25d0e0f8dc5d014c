# One lost page of chunks refuses the whole folder

State: open

**Found by** a model tester, on the real programs.

**How it shows.** After history has been erased, a zeroed page of the table of chunks makes every command fail, `recover` too, even with a peer. Intact local-only edits are lost.

**Cause.** Loading the graph reads the spine's chunk. Its rot fails the load of the salvaged store, which is then thrown away. No fix was tried.

**Test.** `TestAFolderOpensWithoutItsChunks`.
