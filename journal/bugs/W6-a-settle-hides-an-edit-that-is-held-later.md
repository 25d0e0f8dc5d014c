# A locked device does not warn of an edit that came to be held after a settle

State: open

**Found by** the simulator (`--thieves` 7209997). The real programs have not been tried.

**How it shows.** A removed thief pairs a machine, edits on it, and removes it. A device that has not heard of his own removal keeps the machine's edits, and signs a settle. Once all is known, one of those edits is held.
A locked device does not warn of it. Unlocked, it lists it. The edit does not apply, and no value of the owner's is hidden.

**Cause.** Not traced. From the order in the trace, the settle covers the edit, since nothing was held when it was signed.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/settle-before-an-edit-is-held.txt`, which fails 40 of 40 seeds.
