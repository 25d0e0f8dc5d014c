// Package fleet runs a workload on real processes and records what happens.
//
// A run is made of one share for each machine. A share's supervisor starts
// every server as a process of its own and the devices many to a worker process,
// each an instance of the real library with its own store and sockets. Shares
// ask each other only for the time: all follow the plan that the workload's seed gives.
//
// A run checks disk, memory and ports first, and only then erases earlier results. It refuses a folder that another run
// is using. Whatever ends it, its processes end too. It removes the stores unless it is killed outright or told to keep
// them. A save, a stored revision or a claim to be synced is flushed to the record before anything relies on it.
//
// The report says when the lab itself was a bottleneck: when the processors that it may use were over 90% busy for a
// second, 1% of the timers in the devices' processes fired over 16 ms late, seeding ran into the warm-up, or edits had
// to be given up. Latencies then include waiting for the lab's machine.
//
// The report's `work` says what each device cost: steps, commits, envelopes, signatures, and the processor time of
// devices, of servers and of the lab itself. It and the devices' profiles begin when all devices last came back from
// being offline, or else with the run. Counts vary less between machines than times do.
//
// Every machine compares its clock with machine 0's four times a second, over UDP, and `merge` corrects its
// record's times by the result. What is left is at most half a round trip for each machine, and the checker allows
// that much between two. If the two ways of every path are known to be alike, give a smaller `--tolerance`. The
// report has both figures under `clocks`.
package fleet
