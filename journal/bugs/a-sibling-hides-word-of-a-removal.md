# A removed device's second newcomer calls an edit left that nobody reads

State: open

**Found by** a model tester, on the real programs, while 0.9.0 was made. It is a gap in [the fix for keys that descend from a removed device](an-edit-is-called-left-where-nobody-reads.md#keys-that-descend-from-a-removed-device).

**How it shows.** The phone removes the laptop. The laptop has not heard of that, runs `renew --no-sync`, and pairs a tablet and then a desktop. The desktop's `sync` calls an edit left for a week.
The phone's `sync` exits 0, and neither shows nor holds the edit, in 3 runs of 3. With only one newcomer, `sync` warns as it should.

**Cause**, by a reading only. `forebears` (`internal/sync/exchange/forebears.go`) drops replaced keys once a peer that is no ancestor has confirmed the renewal. The tablet is such a peer, though it descends from the same keys and is out too.

**Tried.** No fix. One idea is to ask after all replaced keys, and to ignore word to them in a slot whose writer descends from their renewal.

**Test.** None yet.
