# `status --check` hid a local-only edit behind a doubt

State: fixed

**Found by** the earlier case `L3-recovered-edit-is-called-synced`, after 9d41f68e had broken it. No release has the fault.

**How it showed.** A recovered device had the only copy of a password. `sync` exited 4, and `status --check` 7.

**Cause.** While edits are missing, a peer's own edits count as local-only too, so the check put every doubt about the vault before 4.

**Fix.** It follows the rule of `sync`: 4, unless every local-only edit is merely unchecked.

**Test.** The transcript `check_local_only_and_behind`.
