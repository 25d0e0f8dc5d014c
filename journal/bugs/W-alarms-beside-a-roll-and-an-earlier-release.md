# Alarms were wrong where a roll met an earlier release

State: fixed

**Found by** a model that tested the roll on the real programs.

**How it shows.** A victim on 22f47cc that a roll had listed still said "no longer paired" after its upgrade, and a device that the roll had suspended said nothing. A recovery by 22f47cc that crossed a roll put both out, with no `contested` to say why.

**Cause.** Alarms changed only when an act arrived, and the earlier release had stored the roll already. Only two rolls counted as crossing.

**Fix.** The first start after an upgrade judges those alarms anew. A takeover that no roll has seen counts as a crossed list.

**Test.** `TestAnUpgradeHeedsTheRollsThatTheEarlierReleaseStored` and `TestAnEarlierReleasesTakeoverThatCrossesARollRaisesTheAlarm`.
