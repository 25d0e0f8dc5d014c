# The mark for a record that only browsers have copied could not be seen

State: fixed

**Found by** a model, in a picture of the page in Chromium.

**Cause.** The mark was a ring drawn with its border. A row gives every mark a border of the card's colour, which overrode that.

**Fix.** The ring is an inner shadow.

**Test.** `hollowDotShows`, in the page's story on a phone, failed without it.
