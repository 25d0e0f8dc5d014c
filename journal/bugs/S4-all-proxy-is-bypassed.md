# A proxy in `all_proxy` was bypassed without a word

State: fixed

**Found by** a public bug report about another program, tried by a model.

**How it shows.** An owner who hid his address behind Tor or an ssh tunnel, as curl and git understand it, connected to the servers directly.

**Cause.** Only `HTTPS_PROXY` was read, and SOCKS was not spoken.

**Fix.** `ALL_PROXY` counts when `HTTPS_PROXY` is unset, and either may name a SOCKS5 proxy, which is given names and not addresses. Servers, the list's publisher and push services all go through one dialer. Direct links already sent nothing through a proxied relay.

Pushing looked the service's name up here, to check that it is public. Behind SOCKS that would tell the local name server. Passing the name on unchecked would let a stolen device aim this one at the proxy's own network. So there a push needs `push-server`.

**Test.** `TestEveryConnectionGoesThroughASOCKSProxy`, `TestWhichVariableNamesTheProxy`, `TestNoNameIsLookedUpBehindAProxyThatHidesThem`.
