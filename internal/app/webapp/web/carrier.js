// Takes the page's calls to the device in this tab's worker.

import { connect } from "./port.js";

// The content policy lets only this make the address of a script.
const scripts = window.trustedTypes?.createPolicy("keystead", { createScriptURL: (name) => name });

/** @param {"worker.js" | "sw.js"} name */
export const script = (name) => scripts?.createScriptURL(name) ?? name;

/** @type {ReturnType<typeof connect> | undefined} */
export let device;

/** @param {DeviceSettings} settings */
export function startDevice(settings) {
  device = connect(new Worker(script("worker.js"), { type: "module" }), settings);
}

/** Says what the owner has just asked for, while his tap still lets the page ask the browser for something. */
export const actions = new EventTarget();

/** @type {NonNullable<typeof device>["carry"]} */
export async function carry(action, line, file, signal) {
  actions.dispatchEvent(new Event(action));
  return device?.carry(action, line, file, signal);
}
