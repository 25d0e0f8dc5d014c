# An import on a device that has not synced brings a deleted login back

State: open

**Found by** a model, with the real programs.

**How it shows.** One device imports a file, and deletes or purges a login. Another, which has heard of neither, imports the same file. Once they sync, the login is in use on both, with no conflict and no warning.

An update that crosses a delete or a purge also brings the record back, but with a conflict, as any edit does. That is meant, and `TestAnImportThatCrossesAnotherCommand` holds it.

**Cause.** The second import makes a twin, and a twin that is deleted by a device that has not met the other goes its own way. What keeps a deleted item out is consulted only by `import`, on the device that runs it.

**Considered, and not built.** Letting the delete end the twin would end a write that it has not seen, and that may have a newer password. A conflict is right. It needs the merge to compare the marks of twins,
and after a purge the digests of IDs, which do not yet say which record each was for.

**Test.** `TestKnownAFirstImportThatCrossesADeleteIsNotSilent`, in `internal/vault/records/transfer`.
