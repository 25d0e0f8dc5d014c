// What the web app adds to the page.

import { button, tell } from "./controls.js";
import { hint, p } from "./dom.js";
import { chooseFingerprint, hasFingerprint, unlockByFingerprint } from "./fingerprint.js";
import { scan } from "./scan.js";
import { askToPersist } from "./session.js";
import { version } from "./version.js";

export { hadVault as hasLostVault, noteRetired } from "./port.js";

export const otherUnlocking = () => hasFingerprint() && button("Use fingerprint or face", unlockByFingerprint);

/** @param {HTMLInputElement} box */
export const otherCodeEntry = (box) => !!navigator.mediaDevices && button("Scan the code", () => scan(box));

export const beforeSetup = () => [
  !matchMedia("(display-mode: standalone)").matches &&
    hint("On a phone, first add this app to the Home Screen, and open it from there. The browser is then far less likely to clear your vault."),
  hint("If you had a vault here, the browser has cleared it. Your other devices have all that was synced: remove this one there, and join again."),
];

async function keepStorage() {
  const outcome = (await askToPersist())
    ? "The browser has promised not to clear this app's storage unless you tell it to."
    : "The browser has not promised to keep this app's storage. Add the app to the Home Screen, and keep the vault on a computer too.";
  tell("Storage", p(outcome), hint(`This is Keystead ${version}, from ${location.host}.`));
}

export const otherTools = () => [
  { title: "Fingerprint or face", text: "Unlock this device without typing its passphrase.", work: chooseFingerprint },
  { title: "Keep storage", text: "Ask the browser never to clear this device's vault by itself.", work: keepStorage },
];
