# L2. A checkpoint drops an edit that it never read

State: fixed

**Found by** the simulator, as a `disputed` in seed 1061005. We had filed it as a false alarm. A model that shrank and read the trace showed that the alarm was true.

**How it showed.** A phone catches up after a week, saves a password, and is lost and removed. Every device ends with the old password, and none warns.

**Cause.** Two mistakes met.

1. Acts are stored ahead of their history, and `shareKeys` wrote under the key of such an act. The edit did not descend from the act, so it could reach a peer without it.
2. That peer waited for a key only if the author was paired, or some stored act named the key. After the removal neither held, so it took the edit for a thief's rubbish, wrote a checkpoint over it, and erased it.

**Fix.** Both, since either is enough alone but the first does nothing for edits that 49c67af writes.

- A device writes only under a key whose act is in its history, and otherwise makes a new one. The trial patch exempted keys of version 1, which left that variant open; I dropped the exemption.
- An edit with no key is unreadable, with a warning and no checkpoint [over it](S3-a-rubbish-key-stops-erasing.md), until a recovery on this device that came after it. The trial patch did this only for edits that apply. A held edit can be accepted or come to apply, so it counts too.
  A thief gains nothing by that: a grant of rubbish to the paper key already had the same effect.

**Tests.** The scenario `saved-while-catching-up` fails 8 of 10 seeds at 49c67af, and fails with only the first rule taken out. `TestAnEditAheadOfItsKeyIsNotSummedUpUnread` fails without the second.

**Cost.** One more act of keys, from a device that writes while it catches up, and from the first writer after an upgrade from version 1. No format changed.

**Locked devices.** At first a locked device did not warn of such an edit from a device on 49c67af, since it seemed that it would have to read every body. Each author's latest edit is enough, because an author that has caught up descends from the act.
`TestALockedDeviceWarnsOfAnEditAheadOfItsKeysAct` shows it. A locked `status` reads one body for each author.
