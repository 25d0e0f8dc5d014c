// What the extension adds to the page.

import { button } from "./controls.js";
import { hint } from "./dom.js";
import { scan } from "./scan.js";

export const otherUnlocking = () => null;

/** @param {HTMLInputElement} box */
export const otherCodeEntry = (box) => !!navigator.mediaDevices && button("Scan the code", () => scan(box));

export const beforeSetup = () =>
  hint("This extension is a device of its own. Removing it from the browser erases its copy of the vault, so keep the vault on a computer too.");

export const otherTools = () => [];
