# Some imported passwords are dated by their item's last edit

State: fixed

**Found by** a reading of the code.

**How it showed.** An old password looks as new as the last edit to any field of its item. That holds for Enpass, and for an item of Bitwarden or 1Password that records no change of its password.

**Cause,** by a reading. The reader of Enpass files drops `value_updated_at`.

**Fix.** Enpass's date is read. A password of Bitwarden or 1Password with no recorded change is as old as its item.

**Cost.** A password that was first added to an older item looks too old, so `audit` may list it early.

**Tests.** `TestAPasswordWithNoHistoryIsNotDatedByItsItemsLastEdit`.
