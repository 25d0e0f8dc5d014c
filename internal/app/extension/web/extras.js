// What the extension adds to the page.

import { button } from "./controls.js";
import { hint } from "./dom.js";
import { chooseFingerprint, hasFingerprint, unlockByFingerprint } from "./fingerprint.js";
import { scan } from "./scan.js";

export { hadVault as hasLostVault, noteRetired } from "./port.js";

export const otherUnlocking = () => hasFingerprint() && button("Use fingerprint or face", unlockByFingerprint);

/** @param {HTMLInputElement} box */
export const otherCodeEntry = (box) => !!navigator.mediaDevices && button("Scan the code", () => scan(box));

export const beforeSetup = () =>
  hint("This extension is a device of its own. Removing it from the browser erases its copy of the vault, so keep the vault on a computer too.");

export const otherTools = () => [
  { title: "Fingerprint or face", text: "Unlock this device without typing its passphrase.", work: chooseFingerprint },
];
