# The git helper overwrote or trashed the owner's login

State: fixed

Cases: `git-token-overwrites-owners-login`, `git-refusal-trashes-owners-login`.

**Found by** a model tester (clients and commands). The second came with [the last fix](W8-git-store-overwrites-owners-record.md); 49c67af has the first too.

**How it showed.** A token replaced the web password at `git/forge.example/ann`. A refusal trashed `git/forge.example`, with its one-time-code key.

**Cause.** For the third time the helper told its records from the owner's by their looks, and it stored to its usual path without looking at all. The owner can make a record of any look.

**Fix.** Git writes `stored_by` in the same edit as every login. A record is git's only while each of its values, those in conflict too, comes from such an edit, as its history shows. A mark alone would outlive the owner's changes.
A token whose path is taken goes to `PATH (2)`. The save names the version that was looked at, so a change in between becomes a conflict.

**Records of 49c67af's helper** have no mark, and nothing tells them from the owner's for sure. They are still offered. One that is refused is listed as such and stays, and the next token gets a new record, which is offered first.

**Not taken.** Adopting an old record whose three fields came in one edit: an import or `edit` makes those too. A digest of the password as the mark: `search` and `show` would give away a way to test guesses.

**Test.** `git_owners_folder.txt`.

**Cost.** One more field, and a read of the history of each marked login for the host. Each old token leaves one record for the owner to remove. So does one that `undo` or `restore` has put back.
A file that is imported with the mark, git's fields alone and no history is believed.
