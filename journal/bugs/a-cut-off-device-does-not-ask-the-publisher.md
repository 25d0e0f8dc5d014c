# A device that is cut off does not ask the publisher

State: fixed

The only mailbox of a followed list moved, and the publisher put out the new edition at once. A device that reached nothing waited for its refresh, up to 12 hours, and each `sync` failed meanwhile.
Being cut off only ended the leaving of a fetch to a peer. It did not make one due.

A device whose mailboxes are too few now asks at once in a `sync`, and otherwise after 15 to 30 s, and then ever more seldom (`device/follower`). See [the server list](../the-server-list.md).

`TestASyncThatReachesNoMailboxAsksThePublisherAtOnce` and `TestADaemonThatReachesNoMailboxAsksSoonAndThenSeldom` both failed with that rule taken out.
