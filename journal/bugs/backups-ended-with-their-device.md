# Automatic backups ended with no word when their device was lost

State: fixed

**Found by** a model tester.

**How it showed.** The backup folder is one device's setting. The owner removed that device, or recovered from its last backup, and nothing said that no more were made.

**Fix.** A device with no backup folder says so at `devices remove`, unless only browsers go, and at a `recover` that starts from a backup or leaves devices out. The page says it after each removal.
`status` used to say "backups: off", which read as the vault's state. It now says that this holds for this device, and what to run unless another makes them. `devices retire` warned already. No exit code has changed.

| Not taken | Why |
|---|---|
| Telling peers who makes backups | It is the only way to warn exactly, and needs a new field in a statement |
| "attention" in `status` on each device with no folder | It would be false on all but one of the devices of an owner who does have backups, and could never be ended |

So the first line of `status` can still be "ok" in a vault of which nobody makes backups. It speaks only of copies on other devices.

**Test.** The transcript `backups_end` failed before.
