# `--keep` with a device's former name paired its replaced keys again

State: fixed

**Found by** a model that tested the roll on the real programs.

**How it shows.** The NAS is renewed as "server", since a copy of its disk was stolen. `--keep nas` then lists the old keys and removes the server, and the copy reads new passwords. Likewise `devices remove phone --paper` removed only the old keys of a phone that a thief had renamed.

**Cause.** A name that no device had any more fell back to keys that a renewal had ended.

**Fix.** The paper key's commands refuse such a name, and say why. An ID still names old keys. In the same place, `devices approve NAME` now prefers the suspended device to its earlier keys, and a recovery under a name that is taken says what to do.

**Test.** `roll_names.txt` among the transcripts of the commands.
