# An edit takes up to 65 s after a NAT has forgotten one idle connection

State: open

**Found by** a model tester, on the real programs of 0.8.0. Not run again since.

**How it shows.** Two daemons with `servers-only` use two relays and no mailbox. The author's firewall refuses the second relay. The reader is behind a NAT that drops packets of unknown connections.
After 45 to 75 idle seconds, the NAT's entries for the reader and the first relay are deleted (`conntrack -D`), and the author saves.
Edits then take a multiple of about 13 s. In long runs 6 of 24 took 38 to 65 s; in short ones about one in twenty is late. When the NAT forgets every connection, or changes its address, the worst was 30.9 s.

**Cause.** Not traced. A new connection would work at once, but the reader does not test the idle one. Testing all of them would pass the idle budget.

**Suggested fix.** None yet. First trace which wait repeats every 13 s.

**Test.** None.
