# A newcomer's first hour

**Problem.** The commands for daily use had been run only by their author. A model that had read nothing but the README and the pages that it links to tried them, with the real programs on a pseudo-terminal.
No person has done this.

| Task | Result | What tripped it |
|---|---|---|
| Make a vault; move in from Chrome and 1Password; pair on one network | worked at the first try | `ls` was ragged, and a near miss offered the wrong record first |
| Fill a login in Firefox, with Debian's extension. A script did the clicking | 33 checks of 33, with and without `browser install`; two for passkeys were skipped | the README stops before Connect and `browser approve`, though the command names both |
| Remove a lost phone | worked | neither the command nor the guide mentioned `audit` |
| Recover on a new machine | worked from a backup | without `--backup` it took 21 words, and then advised `init`. The README never says to make a backup |

The guide also still had a unit file to write by hand, and lacked `add`. [The small faults](bugs/what-tripped-a-newcomer.md) and the guide are fixed.

The same model then read the code, and tried the new commands harder.

| Tried | Found |
|---|---|
| `audit` after 14 histories of theft, purges, recovery and moves | [wrong answers in ten](bugs/audit-forgets-what-a-removed-device-knew.md). In another it left out the archive, as documented, and now says so |
| CSV out and in, with 53 odd records | [two faults](bugs/csv-export-does-not-come-back.md). Formulas and line ends came back exact. No spreadsheet opened the file |
| 13 passphrases | twelve weak ones got the warning. `correct horse battery staple` did not: the estimator knows no phrases |
| `ssh` to OpenSSH's `sshd`, with nine key files | eight log in, one of them after a fix. Encrypted PKCS #8 is refused when it is marked. None logs in after `lock`, `rm` or `ssh-agent remove` |
| `daemon --notify`, with `notify-send` on a private bus and a stand-in for the desktop | one notification for a removal, while locked; one more after a restart, once the desktop was there |
| `daemon install` | `systemd-analyze verify` read back a folder and a proxy with `$`, `%`, `"` and `\` in them. No user's systemd would start, so the service has never run |

**Left as it is.** A weak passphrase gets a warning, and no second prompt. `add --generate` ignores a password on stdin.
