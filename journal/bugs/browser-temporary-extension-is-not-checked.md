# An old extension was served unasked where its version cannot be read

State: fixed

**Found by** a model, while fixing [the leak across frames](browser-old-extension-fills-across-frames.md).

**How it shows.** Version 1.8.4, loaded for one run as a developer does, still fills a bank's login into a stranger's form.

**Cause.** Firefox does not list a temporary extension in its profile. Nor does the host read a version from Chromium and its kin, from a Firefox that starts it through a portal, or on a system without `/proc`.
Chromium 156 does not load 1.8.4, and stores keep their copies up to date.

**Fix.** To refuse whatever cannot be read would shut out good versions, so the owner answers: see [silence means no](../silence-means-no.md). The host serves an extension of unknown version only under an approval that was given as such. One that is loaded in the place of an installed one has its keys, and is refused too. `browser approve` asks at a terminal. A script needs `--any-version` for an extension that Firefox does not list.

**What is left.** Where the browser tells no version at all, a script's plain `browser approve` is taken as that answer, with a warning, since scripts rely on that command. An owner who vouches for an old version gets its leak.

**Tests.** `TestAnExtensionOfUnknownVersionMustHaveBeenApprovedAsSuch`, and the first step of `TestTheRealExtensionInFirefox`.
