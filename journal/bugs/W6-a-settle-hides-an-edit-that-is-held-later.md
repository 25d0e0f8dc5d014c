# A locked device does not warn of an edit that came to be held after a settle

State: fixed

**Found by** the simulator (`--thieves` 7209997). The real programs have not been tried.

**How it shows.** A removed thief pairs a machine, edits on it, and removes it. A device that has not heard of his own removal keeps the machine's edits, and signs a settle. Once all is known, one of those edits is held.
A locked device does not warn of it. Unlocked, it lists it. The edit does not apply, and no value of the owner's is hidden.

**Cause.** The product's. A settle names an author's tips, and so covered his edits that applied, as well as the held one that the owner had dealt with. A later removal of his sponsor made the former held too.
Any removal that takes a cut or a keep away could do so.

**Fix.** A settle says in field `10` how far those authors' edits applied. Once one of these is held, its tips of that author count no more, and locked devices warn until the next settle.

**Not chosen.** Letting each new removal end all settles. Locked devices would warn with nothing held.

**Test.** The scenario `settle-before-an-edit-is-held`, which failed 40 of 40 seeds and now none.

**Cost.** One more reference in a settle for each such author. 49c67af passes over the field. Its own settles lack it and are read as before, as are the tips of version 1.
