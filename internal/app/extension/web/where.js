// A browser that is a device itself has no command.

export const hasCommand = false;

/** For WebAuthn, Firefox wants the name of a site, and no site can have this one. Chromium takes the extension's own. */
export const relyingParty = location.protocol === "moz-extension:" ? "keystead.invalid" : undefined;
