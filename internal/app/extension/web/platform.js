// What the extension's own pages and its background share.

/** In Firefox only `browser` returns promises. */
export const api = globalThis.browser ?? chrome;

/** Whether the sender is a page of the extension's, and not its script in a site's frame. @param {Sender | undefined} sender */
export const isOwn = (sender) => sender?.origin === location.origin;

/**
 * Whether a frame is at the site of the address that it gives. A sandboxed frame is at none, since what it shows is
 * usually a stranger's.
 * @param {Sender | undefined} sender @param {string} address
 */
export const isAt = (sender, address) => /^https?:\/\//.test(address) && URL.parse(address)?.origin === sender?.origin;

/** The vault locks once none of the extension's pages has been in sight for this long. */
export const hiddenMs = 5 * 60_000;
