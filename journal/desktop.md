# The daemon on a desktop, and the SSH agent

**Decision.** `daemon install` writes a systemd user service. That daemon shows each alarm as a notification. `ssh-agent` is a guest of the daemon, like the browser's host.

**Problem.** In an earlier trial by a model, a daemon only logged its alarms, the package had no unit for it, and SSH keys had to be piped to `ssh-add`, where no lock reached them.

| Question | Taken | Not taken |
|---|---|---|
| How to notify | `notify-send` or `osascript` | a D-Bus module, for one message on one system |
| What it says | fixed words | the alarm's text: it holds names that a thief may choose, notifiers read markup, and a locked screen may show it |
| When | once for each open alarm, also at a start; a failure is tried again every 30 s | only when the alarm is raised: a daemon may start before the desktop |
| The service's environment | the proxy, `XDG_STATE_HOME` and `KEYSTEAD_NETWORK` of the shell that installs it | none: the daemon would go round the owner's proxy |
| Which keys are served | those of records with `ssh-agent` set to `yes` | every key in the vault: each server would be shown them all, and most give up after six |
| Where keys are kept | nowhere; each request reads them | a cache, which a lock would have to reach |
| Auto-lock | no request puts it off | signing does: a `git fetch` on a timer would keep the vault open for good |

**Tested.** OpenSSH's `ssh`, `ssh-add` and `ssh-keygen -Y` run against the agent in the tests. `systemctl` and `notify-send` are stand-ins there.
[A later trial](first-hour.md) used a real `sshd` and `notify-send`. No systemd has run the service, no real desktop has shown the notification, and the macOS branch has never run. There is no launchd service, since we could not run one.
