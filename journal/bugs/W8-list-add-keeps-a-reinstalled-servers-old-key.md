# `list add` kept a reinstalled server's old key

State: fixed

**Found by** following the manual as a new operator would.

**How it shows.** One address had two keys, `doctor` failed on every device, and removing the address took the working entry too.

**Cause.** An entry was replaced only by one with its key.

**Fix.** `list add` removes other keys at that address, says so, and keeps the token. `list check` warns of a list that has two already, and `remove` and `retire` then want the key.

**Test.** `list.txtar`.
