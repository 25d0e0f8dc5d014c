# The ssh-agent dropped good keys, and signed with SHA-1

State: fixed

**Found by** model testers, on the real programs.

| How it showed | Cause | Fix |
|---|---|---|
| A whole key was not served while another attachment of its record was awaited | The first failed read ended the record | That attachment alone is skipped, and logged |
| A stale copy of a key stopped a good one | The first match decided | Each is tried |
| A key after `EC PARAMETERS` or a certificate was refused | Only the first PEM block was read | Every private block is |
| Both SHA-2 flags gave SHA-1 | The flags were looked up as one number | They are bits |
| A right passphrase was called wrong | Every error was | Only a wrong one is. [Some ciphers](ssh-agent-lacks-some-ciphers.md) are still not read |
| A device in doubt signed without a word | The agent did not look | It logs each doubt |

**Test.** `TestAKeyAfterAnotherBlockSignsAsItsFlagsAsk` and `TestTheCopyThatOpensSignsAndItsDoubtIsLogged`, whose records have an awaited attachment.

**Cost.** None known.
