# H3. The wait before erasing keeps a lost attachment's edit local-only

State: fixed

**Found by** a model tester (the last fixes to undo, joining and removals), who ran `large-lost-attachment-is-awaited-for-ever` again. It had been fixed, and failed from d3db6ae on.

**Cause.** After a removal, a device now keeps its history for a week, while the remover erases at once. The first has a gap at the lost attachment. The second no longer has that edit, and took a gap that it did not share for a lack of something that it held.

**Fix.** A peer that still stores the edit names every chunk that it lacks. If it names none that is held here, the edit is synced.

**Test.** The scenario `lost-file-ends-while-a-peer-waits-to-erase`: 20 of 20 seeds fail without the fix. The case passed 4 runs of 4, and 1,000 default seeds had the same two failures as before, neither of `synced`.

**Cost.** None measured. No tester has tried this fix.
