// Takes the page's calls to the device in this tab's worker.

import { connect } from "./port.js";
import { takeOver } from "./tabs.js";

// The content policy lets only this make the address of a script.
const scripts = window.trustedTypes?.createPolicy("keystead", { createScriptURL: (name) => name });

/** @param {"worker.js" | "sw.js"} name */
export const script = (name) => scripts?.createScriptURL(name) ?? name;

/** Why the device may not run here, or "". */
export const refusal =
  top !== self
    ? "Keystead does not run inside another site's page."
    : isSecureContext
      ? ""
      : "This address does not begin with https, so the browser will not keep a vault for it.";

export const device = refusal ? undefined : connect(new Worker(script("worker.js"), { type: "module" }));

/** WebKitGTK cannot be asked. */
export const isPersistent = async () => !!(await navigator.storage?.persisted());

if (device) {
  Promise.all([fetch("host.json").then((answer) => answer.json()), isPersistent()]).then(
    ([{ host }, persistent]) => device.start({ origin: location.origin, host, persistent }),
    (error) => device.end(String(error)),
  );
}

/** Says what the owner has just asked for, while his tap still lets the page ask the browser for something. */
export const actions = new EventTarget();

/** @type {NonNullable<typeof device>["carry"]} */
export async function carry(action, line, file, signal) {
  actions.dispatchEvent(new Event(action));
  if (device && action === "start") await takeOver();
  return device?.carry(action, line, file, signal);
}
