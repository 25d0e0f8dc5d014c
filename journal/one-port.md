# One port, a certificate, and a small host

**Decision.** One server is listed as both relay and mailbox. It looks at each ClientHello, and gives a browser's to a web site's TLS on the same port. Certificates come from `autocert`.

## The problem

An earlier study by a model tried a hotel's network, which passes only TCP port 443. The guide's server had two other ports, so nothing synced, and only one role could move to 443.
A sign-in page read as a wrong server key. A proxy needed the daemon restarted with a variable, and again on leaving. A browser needed nginx and a certificate. A host with 512 MB needed seven settings.

## Two roles

| Option | Verdict |
|---|---|
| Two servers with two keys, chosen by ALPN or SNI | Datagrams have no handshake to choose by, and the role would show on the wire. Not built |
| **One key in both roles** | Chosen. Every mailbox already forwards, and a vault's channel depends on the role, so the protocol did not change. It must also [tell devices their addresses](bugs/one-port-punches-no-holes.md) |

The two-port form stays, because lists that are in use pin its relay's key.

## Browsers

| Option | Verdict |
|---|---|
| One `tls.Config`, choosing in `GetConfigForClient` | The event loop would then have to speak HTTP. Not built |
| Hand all that is not ours to a plain `http.Server` | Its handshakes and slow requests would escape the limits, so one address could shut browsers out. Not built |
| **Peek, and admit a visit as any other connection** | Chosen. It holds a place among the handshakes until it is a WebSocket, and the usual timeout ends it |

The peek is one more system call for each connection, and only with a certificate. I did not time it. It looks for the protocol's name with its length byte: the bare word would match a host that is called `keystead.example`.
A device whose ClientHello comes in pieces misses the peek, and is sorted again once the whole record has come. The suite that runs on every kind of link now runs on this one too.

## Certificates

`autocert` was in a module that we use already, and its challenge runs on the same port. `certmagic` can do more, DNS challenges above all, and was not tried. A machine that no authority can reach brings a file.
Reading `autocert` showed two things that any visitor could otherwise cause: an order of a second certificate, with RSA, and a failed order each minute, which would use up the authority's allowance. Both are closed.

The test runs Pebble in a namespace, with its real challenge. It then restarts the server with no authority, and syncs by `wss://` alone. Renewal is the library's, and was not tested. No real authority has been asked.

## A proxy, and a sign-in page

Changing the proxy drops every path with no farewell, since the owner may have chosen it to hide his address. A test counts the bytes that go round it afterwards.

A sign-in page shows in four ways: plain HTTP, a certificate whose key is not Ed25519, or a refusal of our version of TLS or of our protocol's name. No server of ours does any of those. One that only drops packets cannot be told from a dead server.

## A small host

Each limit that takes memory is lowered in proportion below the planned machine, and none is raised above it: a large host may have other work, and the lab's workloads would have become easier unseen.
The shares are arithmetic. No server was run to its limits on a small host. The disk needed nothing new, since a mailbox already stops at low free space.
