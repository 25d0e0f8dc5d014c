// Package light loads servers with hundreds of thousands of devices that have no store, no keys of a vault and no scheduler.
//
// A light device speaks the real protocol to real servers. The product's own packages decide which ranks it uses (routes), when it
// opens them after an outage (ramp), how long it waits for its peers (muster), every wait (tuning), and whether a message goes by
// datagram or by connection (delivery, Backoff and Budget). A short script stands in for the scheduler that joins those: dial.go, talk.go,
// box.go and deposit.go. A test plays one plan with both kinds of device, and fails if their traffic differs by over 15%.
//
// It checks every answer against what its vault's devices really wrote (check.go). It has a socket and a goroutine only
// for each connection. See docs/develop/fleets.md and journal/light-devices.md.
//
// On one Linux machine each light device has its own address in 127.128.0.0/9. Elsewhere it has the machine's, with a
// port of its own towards each server. It starts with tickets that the lab has sealed with the servers' keys, and with
// a slot in each of its mailboxes.
//
// It leaves out a disk, convictions, the outer mailboxes, the workload's links, and events that target devices. It
// stands still while a run settles.
//
// A wrong answer from a server that the workload has not told to lie fails the run. `report.json` has the light
// devices' counts, failures, waits and lateness under `light`, and each server's processor time and peaks under
// `each_server`. The lab counts as a bottleneck if 1% of their timers ran over 50 ms late. Late timers spread the load
// out, so such a run is easier on the servers than its workload says.
package light
