# A site covers the chooser and steals the tap

State: fixed

**Found by** a model tester, with the unchanged package in Chromium on a display with a window manager.

**How it showed.** The tap that opens the chooser also lets the page open a window. The page laid that over the chooser, and closed it as the pointer reached a decoy. The click landed on "Fill in", and a stranger's host got the login of its sibling.

**Cause.** A card refused taps only for its first half second.

**Fix.** `settle.js`: a card takes no tap while its window lacks the focus or is hidden, nor for half a second after that ends.

**Not covered.** A window that stays on top without taking the focus, such as picture-in-picture, gives the chooser no event. A page cannot choose where that one goes. It was not tried.

**Cost.** A click that only brings the chooser back to the front chooses nothing.

**Test.** `coverTheChooser` in `TestTheExtension`. Firefox changes the focus for real. Chromium without a display gives every window the focus, so there the test sends the events itself; the tester's script, which has real windows, passes too.
