# One network can keep volunteers from registering

State: fixed

Slow requests from three addresses took all of a keeper's places, and one IPv6 customer could use up every source's allowance. The network with the most places now gives one up, and a network's rate is limited too.

`TestOneNetworkCannotKeepOthersFromRegistering` and `TestOneNetworkCannotUseUpEveryAllowance` failed without those.
