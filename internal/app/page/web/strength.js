// A warning beside a new passphrase.

import { call } from "./api.js";
import { coalesced } from "./controls.js";
import { h, keep, note } from "./dom.js";

/** Returns a place that says, as it is typed, if a passphrase is weak. @param {HTMLInputElement} control */
export function weakWarning(control) {
  const node = h("div", { role: "alert" });
  const text = "That is weak: whoever copies what it protects could guess it. Five or more random words are strong.";
  control.oninput = coalesced(async () => {
    const weak = control.value !== "" && (await call("is-weak", control.value));
    keep(node, weak ? [text] : [], () => note("warning", text));
  });
  return node;
}
