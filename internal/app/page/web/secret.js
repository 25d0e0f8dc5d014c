// Values. The page has a secret only while it shows or copies that.

import { call, download } from "./api.js";
import { button, toast } from "./controls.js";
import { badge, fill, h, named } from "./dom.js";
import { attachmentIn, size } from "./words.js";

/** How long a revealed value stays on the screen. */
const revealedMs = 60_000;

/** @param {Actions["copy"][1]} copied @param {Child} what */
async function putOnClipboard({ text, seconds }, what) {
  await navigator.clipboard.writeText(text);
  toast([
    "Copied ",
    what,
    ". ",
    seconds ? `The clipboard clears in ${seconds} seconds.` : "It stays on the clipboard until you copy something else.",
  ]);
}

/** @param {Secret} secret */
export const copy = async (secret) => putOnClipboard(await call("copy", secret), ["from ", named(secret.path)]);

/** Copies a secret that only the page has. @param {string} text @param {string} what */
export const copyTyped = async (text, what) => putOnClipboard(await call("copy-typed", text), what);

/** Only a web address becomes a link. @param {Shown} shown */
const linked = ({ text, hidden }) =>
  !hidden && /^https?:\/\/\S+$/i.test(text) ? h("a", { href: text, target: "_blank", rel: "noreferrer" }, text) : text;

/** Word of what nobody could see in a value. @param {string} text */
const unseenIn = (text) => [
  /^\s/.test(text) && badge("info", "starts with white space"),
  /\s$/.test(text) && badge("info", /[\r\n]$/.test(text) ? "ends with a line end" : "ends with white space"),
];

/** A value, with buttons to show and to copy it. @param {Shown} shown @param {Secret} secret @param {string} key a letter that copies it */
export function valueBox(shown, secret, key = "") {
  if (shown.text === "") return absent("empty");
  const text = h("bdi", "text", linked(shown));
  const unseen = h("span", "marks", unseenIn(shown.text));
  let timer = 0;
  function hide() {
    clearTimeout(timer);
    text.classList.remove("revealed");
    text.textContent = shown.text;
    fill(unseen, unseenIn(shown.text));
    toggle.textContent = "Show";
  }
  async function reveal() {
    const whole = await call("reveal", secret);
    fill(text, linked({ text: whole, hidden: false }));
    fill(unseen, unseenIn(whole));
    text.classList.add("revealed");
    toggle.textContent = "Hide";
    timer = setTimeout(hide, revealedMs);
  }
  const toggle = button("Show", () => (text.matches(".revealed") ? hide() : reveal()), "quiet");
  return h(
    "div",
    "value",
    text,
    unseen,
    shown.hidden && toggle,
    button("Copy", () => copy(secret), "quiet", key),
  );
}

/** @param {string} why */
export const absent = (why) => h("div", "value", h("span", "text hint", `(${why})`));

/** What a value that is no field's text does to its record. @param {Value} value */
function effectOf({ field, text, unset }) {
  if (field === "@state") return text === "deleted" ? "In the trash" : "In use";
  if (field === "@archived") return unset ? "Not archived" : "Archived";
  if (field !== "@purge") return "";
  return text === "history" ? "Its earlier values erased on every device" : "Erased on every device, with its history";
}

/** An attachment, which is saved and never shown. @param {string} text @param {() => Promise<void>} save @param {Child[]} more */
export const fileBox = (text, save, ...more) => h("div", "value", h("bdi", "text", text), button("Save", save, "quiet"), more);

/** A value from a history, a conflict or a held edit. @param {Value} value */
export function listedValue(value) {
  if (effectOf(value)) return h("div", "value", h("span", "text", effectOf(value)));
  if (value.unset) return absent("removed");
  const name = attachmentIn(value.field);
  if (name) return fileBox(`A file of ${size(value.size ?? 0)}`, () => download(name, "attachment-value", value.id));
  return valueBox(value, { path: value.path, value: value.id });
}

/** A record's one-time code, which shows until it has run out. @param {ShownRecord} record */
export function codeBox({ path, id }) {
  const dots = "••••••";
  const text = h("span", "text", dots);
  let timer = 0;
  /** @param {"code" | "copy-code"} action */
  async function show(action) {
    const { code, seconds_left, doubtful } = await call(action, { path, id });
    const end = Date.now() + seconds_left * 1000;
    const tick = () => {
      const left = Math.round((end - Date.now()) / 1000);
      fill(
        text,
        left < 0 ? dots : [h("span", "revealed", code), h("small", {}, ` ${left} s left`, doubtful && ", from a key that may be out of date")],
      );
      clearTimeout(timer);
      if (left >= 0) timer = setTimeout(tick, 1000);
    };
    tick();
    return code;
  }
  const showCode = () => show("code");
  const copyCode = async () => {
    await navigator.clipboard.writeText(await show("copy-code"));
    toast(["Copied the code of ", named(path), "."]);
  };
  return h("div", "value", text, button("Show", showCode, "quiet"), button("Copy", copyCode, "quiet", "t"));
}
