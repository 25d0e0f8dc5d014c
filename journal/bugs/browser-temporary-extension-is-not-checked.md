# An old extension is served where its version cannot be read

State: open

**Found by** a model, while fixing [the leak across frames](browser-old-extension-fills-across-frames.md).

**How it shows.** Version 1.8.4, loaded for one run as a developer does, still fills a bank's login into a stranger's form.

**Cause.** Firefox does not list a temporary extension in its profile. Nor does the host read a version from Chromium and its kin, from a Firefox that starts it through a portal, or on a system without `/proc`.
Chromium 156 does not load 1.8.4, and stores keep their copies up to date.

**Why it is open.** Refusing whatever cannot be read would shut out good versions.

**Test.** The last step of `TestTheRealExtensionInFirefox`, with version 1.8.4.
