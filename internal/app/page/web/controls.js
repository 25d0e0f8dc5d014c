// Buttons, forms and dialogs. Each runs its work once at a time, and shows what went wrong.

import { fill, h, hint, note, row } from "./dom.js";
import { sentence } from "./words.js";

/** @param {string} text @param {"good" | "alarm"} tone */
export function toast(text, tone = "good") {
  const toasts = document.getElementById("toasts");
  const shown = h("div", `toast ${tone}`, text);
  if (toasts) fill(toasts, shown);
  if (tone === "good") setTimeout(() => shown.remove(), 6000);
  else shown.append(button("Close", () => shown.remove(), "quiet"));
}

/** Words an error, unless it only says that the page itself gave up. @param {unknown} error */
export function explain(error) {
  if (error instanceof DOMException && error.name === "AbortError") return "";
  return sentence(error instanceof Error ? error.message : String(error));
}

/** @param {unknown} error */
export function report(error) {
  if (explain(error)) toast(explain(error), "alarm");
}

/** @param {HTMLElement} control @param {() => unknown} work @param {(error: unknown) => void} failed */
async function whileBusy(control, work, failed) {
  if (control.ariaBusy) return;
  control.ariaBusy = "true";
  try {
    await work();
  } catch (error) {
    failed(error);
  }
  control.ariaBusy = null;
}

/** @param {Child} text @param {() => unknown} work @param {string} className @param {string} key a letter that presses it */
export function button(text, work, className = "", key = "") {
  const control = h("button", { type: "button", className, name: key }, text);
  // A list may close up under the first click, and the second would then settle the next item.
  control.onclick = (event) => event.detail <= 1 && whileBusy(control, work, report);
  if (key) Object.assign(control, { ariaKeyShortcuts: key, title: `Key: ${key}` });
  return control;
}

/** Returns a function that runs work, and once more if it is called meanwhile. @param {() => Promise<void>} work */
export function coalesced(work) {
  let last = Promise.resolve();
  let waiting = false;
  return () => {
    if (waiting) return last;
    waiting = true;
    last = last.then(() => {
      waiting = false;
      return work().catch(report);
    });
    return last;
  };
}

/** @param {Partial<HTMLInputElement>} properties */
export const input = (properties = {}) => h("input", { autocomplete: "off", autocapitalize: "off", spellcheck: false, ...properties });
export const passwordInput = (required = true) => input({ type: "password", required });

/** @param {string} text @param {HTMLElement} control @param {string} help */
export const field = (text, control, help = "") => h("label", "field", h("span", {}, text), control, help && hint(help));

/** @param {HTMLInputElement} box @param {Child[]} text */
export const choice = (box, ...text) => h("label", "choice", box, h("span", {}, text));

/** @typedef {{body: Child, submit: string, danger?: boolean, run: () => unknown, others?: Child}} Form */

/** @param {Form} options */
export function form({ body, submit, danger, run, others }) {
  const failure = h("div", { role: "alert" });
  const send = h("button", { type: "submit", className: danger ? "danger" : "primary" }, submit);
  const node = h("form", "stack", body, failure, row(send, others));
  node.onsubmit = (event) => {
    event.preventDefault();
    fill(failure);
    whileBusy(send, run, (error) => fill(failure, explain(error) && note("alarm", explain(error))));
  };
  return node;
}

/** Opens a dialog. Its signal ends when it closes. @param {Child} title */
export function dialog(title) {
  const closed = new AbortController();
  const node = h("dialog");
  node.setAttribute("aria-labelledby", "dialog-title");
  const close = () => {
    node.close();
    node.remove();
    closed.abort();
  };
  node.onclose = close;
  document.body.appendChild(node).showModal();
  return {
    node,
    close,
    signal: closed.signal,
    /** Replaces what it shows. The focus starts on no button that does something. @param {Child[]} children */
    show(...children) {
      const heading = h("h2", { id: "dialog-title", tabIndex: -1 }, title);
      fill(node, h("div", "stack", heading, children));
      const first = node.querySelector("input, textarea, select");
      (first instanceof HTMLElement ? first : heading).focus();
    },
  };
}

export const askPassphrase = () => {
  const control = passwordInput();
  return { control, node: field("This device's passphrase", control) };
};

/**
 * Asks before doing something. The server refuses a guarded action without the passphrase.
 * @param {Child} title
 * @param {Omit<Form, "run"> & {guarded?: boolean, run: (given: {passphrase: string, signal: AbortSignal}) => unknown}} options
 */
export function ask(title, options) {
  const box = dialog(title);
  const passphrase = askPassphrase();
  const run = async () => {
    await options.run({ passphrase: passphrase.control.value, signal: box.signal });
    box.close();
  };
  box.show(
    form({ ...options, body: [options.body, options.guarded && passphrase.node], run, others: [button("Cancel", box.close), options.others] }),
  );
  return box;
}

/** @param {string} title @param {Child[]} body */
export function tell(title, ...body) {
  const box = dialog(title);
  box.show(body, row(button("Close", box.close, "primary")));
}
