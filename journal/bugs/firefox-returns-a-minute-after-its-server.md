# Firefox returns a minute after its server

State: fixed

**Found by** a model tester, with the unchanged packages in Firefox.

**How it showed.** After an outage of two minutes an edit took 58 s to arrive, against 1 s in Chromium.

**Cause.** Firefox silently delays each WebSocket to an address that has failed, half as long again each time, up to 60 s.

**Fix.** After nine failures, a device in Firefox opens a socket only once a plain request gets an answer. A server lets any page read its refusal of such a request. A server of 0.8.0 does not, and an opaque answer could be a proxy's 502. So the device dials again anyway after 72 s, when Firefox has forgotten the failures. The cost: the web app in Firefox can return 72 s after such a server, where it was 60.

**Test.** `TestAnOutageOfAnyLengthLeavesFirefoxsDelayShort`, against a model of Firefox, since the real outage takes minutes. `TestAnyPageCanTellThatAServerIsUp`.
