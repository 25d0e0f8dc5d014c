# Two devices that reach different servers of the list do not meet

State: open

**Found by** a model tester (the servers): `firewall-hides-shared-servers`.

**How it shows.** A firewall keeps the laptop from the five servers that the vault ranks first, so it turns to the other four. The phone can reach all nine, and stays on the first five. After 180 s neither had the other's edit.

**Cause.** `Choose` in `internal/routes/choose.go` goes down the ranking only while the device's own servers fail, or a peer has said that it had to. The laptop can say so only where the phone does not listen.
The phone tries further ranks after six hours of silence, even with an edit that nobody confirms.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/firewall.txt`.
