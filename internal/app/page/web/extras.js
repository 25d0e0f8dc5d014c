// What a browser that is a device itself adds to the page. It has another file in this one's place.

/** Other ways to unlock. @returns {Child} */
export const otherUnlocking = () => null;

/** Other ways to get an invitation's code into its box. @param {HTMLInputElement} _box @returns {Child} */
export const otherCodeEntry = (_box) => null;

/** Whether a device with no vault had one, and has not retired. */
export const hasLostVault = () => false;

/** Advice for one who has yet to set the device up. @returns {Child} */
export const beforeSetup = () => null;

/** @returns {{title: string, text: string, work: () => unknown}[]} */
export const otherTools = () => [];

/** Follows this device's retiring, before the page tells of it. */
export const noteRetired = () => {};
