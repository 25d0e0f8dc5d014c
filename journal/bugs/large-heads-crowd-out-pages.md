# Mailboxes' heads crowd out the pages that a device is fetching

State: fixed

**Found by** the simulator, and traced by a model.

**How it showed.** At 256 kbit/s a device needed 8 s of pages, and had not caught up after 30.

**Cause.** A removal of 21 kB rode in each head of its signer's, in eight boxes. The signer wrote them anew as the reader got on, and each notice drew a read. Mailboxes gave way only on a link that counted as narrow.

**Fix.** After an answer of over 16 KiB, that mailbox's notices wait while pages are being fetched, for 20 s at most.

**Test.** `removal-ahead-of-its-cut` failed at seed 9, and now passes. CI runs only its first seed.

**Cost.** News that lies only in such a mailbox can wait those 20 s.
