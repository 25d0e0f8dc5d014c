# `undo --device NAME` also reverted the device that replaced it

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A stolen phone's replacement had the same name. `undo --device phone` put back the exposed passwords that had been changed on the new one.

**Cause.** The filter took every device that had ever had the name.

**Fix.** `undo`, also with `--paper`, then asks for an ID. One device's successive keys count as one.

**Tests.** `log_device.txt`.
