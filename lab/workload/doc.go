// Package workload reads workload files and derives from each one's seed the
// whole schedule of a run, so that separate machines agree on it without talking.
//
// Only duration, vaults and devices_per_vault are required, and an unknown field is an error. The fields relays and
// mailboxes count the servers, and records_per_vault and record_bytes are sizes, each with a median and a max. An entry
// of malicious has a role, a fraction of that role's servers, and a behaviour.
//
//   - `description`: shown in the report.
//   - `recorded_in_full`: the share of vaults, drawn at random, whose every step is recorded; by default all. The rest
//     are recorded in brief.
//   - `devices_per_vault`: weights of vault sizes, from 1 to 32.
//   - sizes: log-normal with sigma ln(max/median)/3, capped at the maximum; without one, always the median.
//   - `attachments.fraction`: the share of seeded records that have a file, and of updates that add one.
//   - `edits.per_second`: for the whole fleet, evenly spaced; the schedule never waits for the system.
//   - `vault_zipf`, `record_zipf`: weight 1/rank^s, for any s ≥ 0.
//   - `edits.mix`: an update writes one of a record's two fields, a short password or notes of `record_bytes`.
//   - `presence`: devices that are not always on alternate, with exponential periods, and edit while offline too. With
//     `turn`, a vault's devices instead take turns of that length, and never meet.
//   - `no_udp`: the share of devices whose network drops datagrams to servers.
//   - `storm`: all devices are cut off `at` a time, `for` a time, and return at random `over` a further one. Each is
//     told that its network is back, and a share `with_edit` bring an edit. The first of each vault stays to make an
//     edit, and is then away until the run settles.
//   - `light`, `share`: further `vaults` of light devices, with their `edits_per_second`; and what part of a larger
//     event the workload is. No storm cuts off their `standing_vaults`, in which the share `standing_online` of the
//     devices are online throughout, and the rest asleep.
//   - `direct_fraction`: the share of a vault's pairs of devices that may talk directly.
//   - `links`: classes of device, each with its `fraction` of the fleet. All of such a device's connections to servers
//     share one link, with a `round_trip` and a rate in kbit/s: `kbit`, and `up_kbit` if uploads differ. No rate means
//     no limit. Nothing is lost on it, and direct links do not cross it. Devices in no class are next to the servers.
//   - `behaviour`: `replay`, `withhold`, `reorder`, `tamper`, `forge`, `split_view`, `stale`, `slow` or `flood`, for
//     either role.
//   - `from`, `until`: by default the whole duration; entries that overlap take different servers, at least one each,
//     and it is an error if there are too few.
//   - `one_victim`: a `stale` mailbox deceives one device of each vault instead of all.
//
// Edits go to devices that are running. An update or delete of a record that the device does not show takes the next
// one that it does, and fails if there is none. A device makes its edits in turn, and gives up those that it has not
// begun 15 s into the settling (`generator.edits_not_made`). It unlocks 1.5 s before an edit is due, since a fleet's
// vaults do not fit in memory unlocked.
//
// # Events
//
// An event happens `at` a time. `target` is `relay`, `mailbox` or `device`. Each event draws its `fraction` afresh, and
// at least one. With `over`, it strikes them one by one over that time. Faults may overlap.
//
//   - `kill`: a crash, and a restart from disk after `for`. A server gets SIGKILL; a device drops its memory, files and
//     sockets. With `silent`, a server refuses nothing meanwhile, as when its machine is off.
//   - `pause`: frozen for `for`, with connections open. A server gets SIGSTOP; a device's sockets and clock block.
//   - `wipe`: a restart after `for` with an empty disk. A server keeps its key. A device pairs again as a new one, if
//     its vault has another left; its old identity stays paired, unless the vault is full.
//   - `restore_old_disk`: a restart after `for` with the whole disk as it was `by` ago, or at the start. A node that
//     writes too often to be copied is frozen for the copy.
//   - `offline`: no network for `for`. A device sees errors and keeps editing, and its servers are not told. A server
//     goes silent.
//   - `burst_edits`: `count` edits at once on each chosen device.
//   - `pair_device`: each chosen device comes online and pairs a new one, up to 32 in a vault.
//   - `remove_device`: another device removes it, and it keeps trying to edit. A vault's last device is spared.
//   - `skew_clock`: the wall clock is off by `by`, which may be negative, to the end.
//   - `advance_clock`: every wall clock jumps ahead by `by`.
package workload
