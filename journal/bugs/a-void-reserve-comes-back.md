# A void reserve came back with an acceptance or a move

State: fixed

**Found by** a model, in one of a million [random scripts](../a-model-of-every-command.md), and by `-near` for the move.

**How it showed.** One device accepted a held restore while another purged the record. The first was then removed. Accepting the path that it had given the record put the purged passwords back in the history.

**Cause.** The held acceptance had copies of the restore's reserves, which the purge had made void. They still counted as the bookkeeping of their edit, and so were accepted with its path, or moved.

**Fix.** Neither takes a void reserve along.

**Test.** `TestMendedScripts`: the two that take "no void reserve along".
