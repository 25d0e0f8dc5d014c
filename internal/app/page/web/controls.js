// Buttons, forms and dialogs. Each runs its work once at a time, and shows what went wrong.

import { withoutCommands } from "./advice.js";
import { isGivenUp, Unsure } from "./api.js";
import { stepIn, stepOut } from "./back.js";
import { whenHidden } from "./concealing.js";
import { fill, h, hint, note, row, unseen } from "./dom.js";
import { icon } from "./icons.js";
import { sentence } from "./words.js";

/** Whether the focus in a box would bring up a keyboard that hides half the screen. */
export const isTouched = () => matchMedia("(pointer: coarse)").matches;

export const toasts = h("div", { id: "toasts", role: "status" });

// A narrow screen has no spare corner, so narrow.css takes this much from what it shows.
new ResizeObserver(() => document.documentElement.style.setProperty("--messages", `${toasts.offsetHeight}px`)).observe(toasts);

/** An open dialog hides and disables all else, so messages go inside it. */
function placeToasts() {
  const top = [...document.querySelectorAll("dialog")].pop() ?? document.body;
  if (toasts.parentElement !== top) top.append(toasts);
}

/** Word of a possible loss stays until the owner closes it. */
export function clearToasts() {
  fill(toasts, [...toasts.querySelectorAll(".lasting")]);
}

/** @param {Child} text @param {"good" | "warning" | "alarm"} tone */
export function toast(text, tone = "good") {
  const shown = h("div", `toast ${tone}`, h("div", {}, text));
  placeToasts();
  clearToasts();
  toasts.append(shown);
  if (tone === "good") setTimeout(() => shown.remove(), 6000);
  else shown.append(button("Close", () => shown.remove(), "quiet"));
  return shown;
}

/** Words an error, unless it only says that the page itself gave up. @param {unknown} error */
export function explain(error) {
  if (isGivenUp(error)) return "";
  return sentence(withoutCommands(error instanceof Error ? error.message : String(error)));
}

/** @param {unknown} error */
export function report(error) {
  if (explain(error)) toast(explain(error), "alarm").classList.toggle("lasting", error instanceof Unsure);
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

/** @type {WeakSet<Element>} */
const takeEveryTap = new WeakSet();

/** Marks a button that changes nothing in the vault, so that it can be pressed in quick succession. @param {HTMLButtonElement} control */
export function harmless(control) {
  takeEveryTap.add(control);
  return control;
}

/** @param {Child} text @param {() => unknown} work @param {string} className @param {string} key a letter that presses it */
export function button(text, work, className = "", key = "") {
  const control = h("button", { type: "button", className, name: key }, text);
  // A list may close up under the first click, and the second would then settle the next item.
  control.onclick = (event) => (event.detail <= 1 || takeEveryTap.has(control)) && whileBusy(control, work, report);
  if (key) Object.assign(control, { ariaKeyShortcuts: key, title: `Key: ${key}` });
  return control;
}

/** What a button shows as a drawing, and says to a screen reader. @param {import("./icons.js").Icon} drawn @param {string} verb @param {string} object */
export const face = (drawn, verb, object = "") => [icon(drawn), unseen(verb + object)];

/** A button that is only a drawing. @param {import("./icons.js").Icon} drawn @param {string} verb @param {string} object @param {() => unknown} work */
export const tool = (drawn, verb, object, work, key = "") =>
  Object.assign(button(face(drawn, verb, object), work, "tool", key), { title: key ? `${verb} (key: ${key})` : verb });

/** The button that a letter presses. @param {string} key */
export const withKey = (key) => [...document.querySelectorAll("button")].find((b) => b.ariaKeyShortcuts === key);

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

/** A phone's keyboard would otherwise mend what is typed, and learn it. */
export const asTyped = /** @type {const} */ ({ autocomplete: "off", autocapitalize: "off", autocorrect: false, spellcheck: false });

/** @param {Partial<HTMLInputElement>} properties */
export const input = (properties = {}) => h("input", { ...asTyped, ...properties });
export const passwordInput = (required = true) => input({ type: "password", required });

export const paperKeyInput = () => h("textarea", { required: true, rows: 3, ...asTyped });

/** @param {string} text @param {HTMLElement} control @param {string} help */
export function field(text, control, help = "") {
  const label = h("label", "field", h("span", {}, text), control, help && hint(help));
  return control instanceof HTMLInputElement && control.type === "password" && isTouched() ? h("div", "peeked", label, peek(control)) : label;
}

/** Five words are hard to type unseen on glass. @param {HTMLInputElement} control */
function peek(control) {
  function toggle() {
    control.type = control.type === "password" ? "text" : "password";
    eye.ariaPressed = `${control.type === "text"}`;
  }
  const eye = Object.assign(harmless(tool("show", "Reveal", " what is typed", toggle)), { ariaPressed: "false" });
  eye.onpointerdown = (event) => event.preventDefault(); // or the keyboard would go
  whenHidden(eye, () => control.type === "text" && toggle());
  return eye;
}

/** @param {HTMLInputElement} box @param {Child[]} text */
export const choice = (box, ...text) => h("label", "choice", box, h("span", {}, text));

/** @typedef {{body: Child, submit: string, danger?: boolean, run: () => unknown, others?: Child}} Form */

/** @param {Form} options */
export function form({ body, submit, danger, run, others }) {
  const failure = h("div", { role: "alert" });
  const send = h("button", { type: "submit", className: danger ? "danger" : "primary" }, submit);
  const node = h("form", "stack", body, failure, h("div", "row actions", send, others));
  node.onsubmit = (event) => {
    event.preventDefault();
    fill(failure);
    whileBusy(send, run, (error) => {
      fill(failure, explain(error) && note("alarm", explain(error)));
      failure.scrollIntoView({ block: "nearest" });
      if (error instanceof Unsure && !node.isConnected) report(error); // The screen has changed under it.
    });
  };
  return node;
}

/** @typedef {string} Stake what the owner must be told if a dialog is closed for him, or "" if that costs nothing */

export const stakes = {
  typed: "What you had typed in the editor was not saved. A password that you generated there is in the folder “generated”.",
  running: "What you had last asked for may or may not have been done. Check it.",
};

/** @type {Set<{node: HTMLDialogElement, stake: () => Stake, close: () => void}>} */
const dialogs = new Set();

const stake = () => [...dialogs].map((box) => box.stake()).find(Boolean) ?? "";

/** Closes every dialog, whatever it is doing, and says what that has cost. */
export function closeDialogs() {
  const cost = stake();
  for (const box of dialogs) box.close();
  return cost;
}

/** Puts back on the page the dialogs that are open now, which need not be those that were when it was cleared. */
export function showDialogsAgain() {
  for (const { node } of dialogs) {
    document.body.append(node);
    node.open = false; // Leaving the page has ended its being modal.
    node.showModal();
  }
  placeToasts();
}

// A browser lets a dialog refuse only one Escape, and the focus may have left it, so the key is stopped here.
addEventListener("keydown", (event) => event.key === "Escape" && stake() && event.preventDefault());
addEventListener("beforeunload", (event) => {
  if (stake()) event.preventDefault();
});

let opened = 0;

/** Opens a dialog. Its signal ends when it closes. @param {Child} title */
export function dialog(title) {
  const closed = new AbortController();
  const node = h("dialog");
  const id = `dialog-title-${++opened}`;
  node.setAttribute("aria-labelledby", id);
  const close = () => {
    node.close();
    node.remove();
    if (node.contains(toasts)) placeToasts();
    closed.abort();
    dialogs.delete(box);
    stepOut(node);
  };
  stepIn(node, () => (box.stake() ? toast("Use the buttons here to finish or to cancel.") : close()));
  node.onclose = () => (dialogs.has(box) && box.stake() ? node.showModal() : close());
  document.body.appendChild(node).showModal();
  const box = {
    node,
    close,
    /** @returns {Stake} */
    stake: () => "",
    signal: closed.signal,
    /** Replaces what it shows. The focus starts on no button that does something. @param {Child[]} children */
    show(...children) {
      const heading = h("h2", { id, tabIndex: -1 }, title);
      fill(node, h("div", "stack", heading, children), node.contains(toasts) && toasts);
      const first = node.querySelector(isTouched() ? "input:not([type=file])[required]" : "input, textarea, select");
      (first instanceof HTMLElement ? first : heading).focus();
    },
  };
  dialogs.add(box);
  return box;
}

export const askPassphrase = () => {
  const control = passwordInput();
  return { control, node: field("This device's passphrase", control) };
};

/**
 * @typedef {object} Asking
 * @property {(given: {passphrase: string, signal: AbortSignal}) => unknown} run
 * @property {boolean} [guarded]
 * @property {boolean} [onlyLooks]
 * @property {() => boolean} [typed] whether it holds something that only Cancel may drop
 * @property {() => unknown} [cancelled] follows Cancel, and no other way of closing it
 */

/**
 * Asks before doing something. The server refuses a guarded action without the passphrase.
 * Work that has been sent cannot be called back, so it cannot be cancelled, unless it only looks.
 * @param {Child} title
 * @param {Omit<Form, "run"> & Asking} options
 */
export function ask(title, options) {
  const box = dialog(title);
  const passphrase = askPassphrase();
  const cancel = button("Cancel", () => {
    box.close();
    return options.cancelled?.();
  });
  let unsure = ""; // A later try that is refused does not settle what an unanswered one did.
  box.stake = () => unsure || (cancel.disabled ? stakes.running : options.typed?.() ? stakes.typed : "");
  async function run() {
    cancel.disabled = !options.onlyLooks;
    try {
      await options.run({ passphrase: passphrase.control.value, signal: box.signal });
    } catch (error) {
      if (error instanceof Unsure) unsure = explain(error);
      throw error;
    } finally {
      cancel.disabled = false;
    }
    box.close();
  }
  box.show(form({ ...options, body: [options.body, options.guarded && passphrase.node], run, others: [cancel, options.others] }));
  return box;
}

/** @param {string} title @param {Child[]} body */
export function tell(title, ...body) {
  const box = dialog(title);
  box.show(body, row(button("Close", box.close, "primary")));
}
