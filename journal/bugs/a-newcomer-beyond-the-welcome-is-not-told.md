# After some 60 renewals, a newcomer is not told that it is suspended

State: open

**Found by** a model, as what [an earlier fix](H4-newcomer-cannot-check-a-distant-dismissal.md) left.

**How it shows.** A removed device pairs another, which renews some 60 times, pairs a third, and vanishes. The third stays joining. It saves nothing, and its reads are in doubt.

**Cause.** A welcome has room for 96 KiB of admissions. With only the last 60 and a stranger's removal, the newcomer has the same bytes whether or not that stranger is further back in its chain.

**Tests.** The scenario `dismissal-beyond-the-welcome` holds the safe side. `known/dismissal-beyond-the-welcome-is-believed` is expected to fail.

**Second reading.** This was filed as a limit. A model that wrote none of it finds that it is not: the bytes are the same only because a welcome is cut short, and the chain could come in pages while the two pair.
