# `status` dated a pairing at this device's next sync, and did not say so

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** After a theft the owner goes by that date to tell an honest pairing from a thief's.

**Cause.** The line showed when the finding was raised.

**Fix.** The line says "heard", and adds the signer's date (`Finding.Dated`) if that differs. The signer's date alone would be worse, since a thief can set it.

**Test.** `announcements.txt`, `TestAPairingHasBothItsDates`.
