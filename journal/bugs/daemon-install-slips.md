# `daemon install` and `uninstall` claimed what they had not done

State: fixed

**Found by** a model tester.

**How it showed.** A program under a folder such as o'brien gave a unit that could not load. `uninstall` missed a folder that had been named through a link. `install` said "started" beside a daemon that was run by hand, and the service kept its manager's proxy settings.

**Cause.** systemd refuses quotes in a program's path, and a service inherits its manager's environment. The unit was found by a hash of the path as spelled, and its file was taken to mean that it ran.

**Fix.** Such a program is started through `/bin/sh`. Units are found by the folder that they name, with links resolved. `install` asks systemd whether the service runs. Variables that the shell lacks are unset, and `SSL_CERT_FILE` and `SSL_CERT_DIR` are carried.

**Test.** `service.txt`, `TestAProgramThatSystemdWouldRefuseIsAnArgument`, `TestTheServiceTrustsWhatTheShellDoes`. None runs a real systemd.

**Cost.** None.
