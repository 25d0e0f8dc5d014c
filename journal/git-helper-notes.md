# How the git helper tells a new login from an echo

**The problem.** Git calls `store` after every use of a login, in a new process, and does not say where it got the login. If the vault has changed since the `get`, the old value looks like news.
A model tester showed [five ways](bugs/git-stores-an-old-token-over-a-new-one.md) in which that undid a save.

Only the last of these options was built. Nothing was timed.

| Option | Why not |
|---|---|
| Any password in the record's history is an echo | The owner could never go back to one, and a purge or the trash would hide it |
| Hand git the version as an attribute | Debian 12's git drops what it does not know |
| Notes in the daemon | The helper must work without one, and across its restart |
| Notes in the vault | Each fetch would be an edit |
| A file of versions or of keyed digests, with the key beside it | Whoever has the locked folder could test guesses |
| **A file that is sealed under `LocalKey`** | |

**The rule.** For each address, `git.notes` has digests of the logins that git may hand back: each that was given out and has not come back, and each that git has stored, until it brings a new one or is refused. (At first a `get` ended that too, [which was wrong](bugs/git-remote-saves-its-old-token.md).)
The second covers a cache that is listed first, or a password in the remote's address, where only stores come. Such a login saves nothing.

The exception is when git was left with no password and the vault still has none to offer. The owner has then typed it, unless [another helper follows](bugs/git-second-helper-revives-a-token.md). So going back works at git's prompt, and by `keystead set`. Any other earlier password that the notes lack becomes a conflict.

**What it cannot tell.** A git that was killed looks like one that is slow. No clock ends a note, since a laptop may sleep in the middle of a clone. After `renew` the notes are gone, and an earlier password then becomes a conflict.
If they cannot be written, `get` warns and answers.
