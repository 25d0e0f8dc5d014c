# A timer's command answered "was this you?"

State: fixed

**Found by** a model that tried the page.

**How it showed.** Another device paired a newcomer. A timer ran `backup` here. The page's question was gone, and nobody had seen it.

**Cause.** Any command that printed a notice also acknowledged it. And of 128 findings, an unanswered notice was forgotten before an alarm that had been acknowledged.

**Fix.** Printing answers nothing. A notice ends by `forks ack ID`, or when the owner confirms that removal or removes that newcomer. What this device has just signed asks nothing. See [silence means no](../silence-means-no.md).

**Tests.** The transcript `thief_leftovers.txt`, and `TestAnUnansweredNoticeOutlastsWhatWasDealtWith`.
