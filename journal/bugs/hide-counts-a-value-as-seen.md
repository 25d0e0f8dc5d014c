# Hide counted a value as seen

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** The owner emptied a box and pressed Hide while another device changed that field. His save then replaced the newer value with no conflict, though it had never been readable.

**Cause.** One function served Show and Hide, and fetched the present value for an empty box either way.

**Fix.** Only Show fetches.

**Test.** The step `hideAnEmptiedBox`.
