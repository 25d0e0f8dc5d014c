# A long import on a phone lost its preview

State: fixed

**How it showed.** In the web app, an import of 30,000 logins never got past its first dialog, whose buttons then did nothing. Nothing was imported or lost.

**Cause.** The work kept the device from answering for over five seconds, so the page hid itself. It later put back what it had shown at that moment.
The answer had come just before, closing one dialog and opening another, so the closed one came back and the open one went.

**Fix.** The page puts back the dialogs that are open now.

**Test.** `TestNoSecretStaysOnAPageWhoseProcessIsSuspended` failed in both browsers before the fix.
