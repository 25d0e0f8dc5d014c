# The last runs of 0.8.0 on many machines

**Questions,** written before the machines were borrowed.

1. Do the five promises hold for 20,000 real devices and 150 servers, some lying, when machines really lose power? It was last run at `5a313511`, before the version gate, compressed bulk, the new list and the backlog's supplier.
   Their vaults need 130 GB of disk, and one machine cannot drop what was written without fsync.
2. Does the storm hold when its mailboxes really lose power, and what do the last changes gain there? [Earlier runs](where-the-storms-time-goes.md) only killed them, and each had other hosts. So old and new code run in turn on the same machines, at three fortieths of the event.
