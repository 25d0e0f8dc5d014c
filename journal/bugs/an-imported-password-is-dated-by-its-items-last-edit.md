# Some imported passwords are dated by their item's last edit

State: open

**Found by** a reading of the code.

**How it shows.** An old password looks as new as the last edit to any field of its item. That holds for Enpass, and for an item of Bitwarden or 1Password that records no change of its password.

**Cause,** by a reading. The reader of Enpass files drops `value_updated_at`.

**Fix.** None was tried.

**Test.** `TestAnEnpassPasswordIsDatedByItsOwnChange`, expected to fail. The other two formats have none.
