# Typed logins are lost before they can be saved

State: fixed

**Found by** a model tester, with the unchanged packages in Chromium, and for the second fault Firefox too.

**How it showed.** A login was dropped if Chromium had stopped the service worker and the next page came at once. And one click on a stranger's page erased every login that waited in other tabs.

**Cause.** Chromium drops a message whose frame has gone by the time that the worker has started. The list kept the last 32 logins of all tabs.

**Fix.** A frame opens a port to the offscreen page when a field is touched, and `courier.js` passes its logins on. Each site in each tab has room of its own, and none is dropped to make room.

**Test.** `outlastTheWorker` and `outlastAFlood` in `TestTheExtension`.
