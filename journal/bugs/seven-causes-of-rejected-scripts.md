# Seven causes of rejected scripts, each a line or two

State: fixed

**Found by** `lab/edits`. A model traced each by printing the stored changes of the shrunk script. None lost a value.

| How it showed | Cause | Fix |
|---|---|---|
| After a checkpoint, an undo left a delete in conflict, where before it trashed the record | A mark that a purge of the history had erased counted as known until a checkpoint dropped it | It counts as forgotten at once, so the undo always leaves the conflict |
| An undo took away a password, and after a checkpoint it refused | The value before was a void copy, which a checkpoint drops too | It always refuses |
| An undo left a field unset, without the accepted password that the undone save had outdated | That came back only if the field had no other value | It always comes back, unless that value has replaced it |
| An undo that crossed a purge of the history lost the other side of its conflict | The purge's kept copy replaced two equal values, and stood for only one | It replaces only that one |
| After a move, accepting a delete left the record in conflict | One follower had purged the mark of an edit that its delete had seen, and another brought it. Only values and paths were joined up | Marks are too |
| A record that had outlived a purge was listed under a removed device's held rename | A held write's path was preferred to the one that an applied edit had noted | An applied one comes first |
| Accepting a held path took a record out of the trash, in one script only after a checkpoint | A held acceptance's copy of another edit's mark went along with it, also through a move | The mark of an outdated or void copy stays behind |

**Tests.** Ten scripts in `lab/edits/testdata/mended.txt`, from `an undo takes an erased mark for forgotten` on, but for `a checkpoint changes no wait`. Each failed before.
