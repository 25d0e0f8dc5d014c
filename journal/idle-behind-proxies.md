# Devices learn a proxy's idle limit

**Decision.** A WebSocket is tested with a TCP keepalive, like any other connection. If one server's connection is closed
twice after the same silence, the device pings that server 5 s before that time, for a day.

## The problem
Reverse proxies close a WebSocket that carries no data, by default after 60 s (nginx) or 100 s (Cloudflare). A device
pinged each of five connections every 125 s, so it reconnected all day. Pinging all of them every 55 s would have fixed
that, and charged every device for the few proxies that need it.

## Figures
One idle daemon, five servers behind nginx 1.22 over `ws://`, IP bytes scaled to an hour. One run each: about 7 minutes
before, and 285 s after the limits had been learnt.

| The proxy's limit | Before | After |
|---|---|---|
| 1 hour | 29 kB | 14 kB, and by arithmetic 2 kB more for the pings every 20 minutes |
| 100 s | 155 kB | 40 kB |
| 60 s | 324 kB | 67 kB |

The budget of 20 kB is **missed** behind the short limits: five pings of about 210 bytes in every 95 s are 40 kB. Learning took
14 closes for the five connections, over at most 8 minutes, and there were none in the next 10. A keepalive reaches only the
proxy, so a server that freezes behind one is noticed at the 20-minute ping or the next edit, as it is without one.
