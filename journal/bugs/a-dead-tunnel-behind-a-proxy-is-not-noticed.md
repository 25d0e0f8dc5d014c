# Behind a proxy, a daemon did not notice lost connections while a peer was off

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A firewall beyond the proxy forgot the connections. The old password stayed for the 600 s watched, with both paths shown as up.

**Cause.** The kernel's acknowledgement of a call stood in for a Ping, but it was the proxy's.

**Fix.** It does not count on a proxied connection. The password then came in 11 s.

**Test.** `TestAProxysAcknowledgementIsNotTheServers`.

**Cost.** A Ping for each call, behind a proxy.
