// A browser that is a device itself has no command.

export const hasCommand = false;

/** The name for WebAuthn, if it is not the page's own. @type {string | undefined} */
export const relyingParty = undefined;
