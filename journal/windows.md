# Windows

**Problem.** `browser install` and `daemon install` refused Windows, and the daemon had never run there. It listened on a Unix socket, which Wine 8 lacks, and reached a long path through a symbolic link, which Windows lets few users make. There is no real Windows here, so all below was run under Debian's Wine 8.0, with a library that forwards one call for random bytes.

## The daemon's socket

| Option | Result |
|---|---|
| Keep the Unix socket | Cannot be run here at all |
| A named pipe, by go-winio 0.6.4 | Tried first. Under Wine no client was ever accepted: the dial succeeded, and the hello timed out after 10 s. Its listener keeps a first instance that it never serves; the likely cause, not confirmed, is that Wine hands that one to clients |
| A named pipe, by `CreateNamedPipe` and `os.NewFile` | **Chosen.** Since Go 1.25 a file with an overlapped handle has deadlines, so only the listener is ours |
| Loopback TCP with a secret | Not tried. The kernel would not name the peer's user, and it needs a handshake |

Pipes' names are common to all users, so the name has a random part, kept in the folder's `control.sock`. That alone would lead a *copy* of the folder to the original's daemon, and so to another device's answers. The name therefore also depends on the folder's final path. A client checks the pipe's owner as well as its process.

The daemon's other tests were run once under Wine. Nearly all are marked failed, since `os.RemoveAll` gets "Invalid function" from Wine 8 when a test's folder is cleaned up, so CI does not run them. Two failed an assertion. One deletes an open store, which Windows refuses. The other was a fault: on Windows `os.SameFile` reads a file's identity only at the first comparison, by name, so a host took its successor's file for its own.

The check below then found another, in one login of eight: the daemon could not remove the stale `control.sock` while a command was reading it, and ended. It now writes over the file in that case. That test does run in CI.

## Starting at login

The user's `Run` key needs no administrator, which a service does. A scheduled task could restart a daemon that fails, and was not tried. The command is `daemon restart`, which already leaves a daemon behind with no window. A console may flash.

- Cobra ends a program that Explorer has started, taking that for a double click, and Explorer is what runs that key. This is turned off when there are arguments.
- The key's commands are limited to 260 characters, so a longer one is refused.
- A daemon must not go round a proxy that only the installing shell knew. The variables are kept in the registry, and `daemon restart` adopts them.

## The browser's host

A manifest carries no arguments. Elsewhere a script adds the folder. `cmd` reads a script in the console's code page, and expands `%`, so a user named Jürgen would be at its mercy. The manifest names `keystead.exe` itself, which knows the two forms of a browser's arguments, and reads the folder from a file. The price is that Chromium's family shares one folder, since none says which it is. The registry's keys are those that KeePassXC's source uses.

## The check

`packaging/checks/windows-check` took 34 s on a busy machine with a warm build cache, about 10 of them to make Wine's folder of 700 MB. It was seen to fail without each of: the path in the pipe's name, the adopted variables, and the exception for Explorer.
