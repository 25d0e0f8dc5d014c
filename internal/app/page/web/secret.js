// Values. The page has a secret only while it shows or copies that.

import { call, download } from "./api.js";
import { whenHidden } from "./concealing.js";
import { face, harmless, toast, tool } from "./controls.js";
import { badge, fill, h, named } from "./dom.js";
import { attachmentIn, size } from "./words.js";

/** How long a revealed value stays on the screen. */
const revealedMs = 60_000;

/**
 * Safari lets a page copy only within the tap itself, so the clipboard is handed a promise of the text.
 * @template {{text: string}} Copied @param {Promise<Copied>} copied
 */
async function putOnClipboard(copied) {
  const text = copied.then(({ text }) => new Blob([text], { type: "text/plain" }));
  const [found, written] = await Promise.allSettled([copied, navigator.clipboard.write([new ClipboardItem({ "text/plain": text })]), text]);
  if (found.status === "rejected") throw found.reason;
  if (written.status === "rejected") throw new Error("the browser did not let the page copy. Try again, or show the value and copy it by hand");
  return found.value;
}

/** @param {Actions["copy"][1]} copied @param {Child} what */
const sayCopied = ({ seconds }, what) =>
  void toast([
    "Copied ",
    what,
    ". ",
    seconds ? `The clipboard clears in ${seconds} seconds.` : "It stays on the clipboard until you copy something else.",
  ]);

/** @param {Secret} secret @param {string} what */
export const copy = async (secret, what = "") =>
  sayCopied(await putOnClipboard(call("copy", secret)), [what ? `the ${what} of ` : "from ", named(secret.path)]);

/** Copies a secret that only the page has. @param {string} text @param {string} what */
export const copyTyped = async (text, what) => sayCopied(await putOnClipboard(call("copy-typed", text)), what);

/** A password that must be typed elsewhere is easier to read with its digits and signs set apart. @param {string} text */
const spelled = (text) =>
  text.split(/(\d+|[^\p{L}\p{M}\d\s]+)/u).map((part, i) => (i % 2 ? h("span", /\d/.test(part) ? "digits" : "signs", part) : part));

/** A card's number in fours. The gaps are no part of the text. @param {string} text */
const inFours = (text) => (text.match(/.{1,4}/g) ?? []).map((part) => h("span", "group", part));

/** @param {string} text @param {Secret} secret */
function readable(text, secret) {
  const field = "field" in secret ? secret.field : "";
  if (field === "password" && text.length <= 200) return spelled(text);
  return /^\d{15,19}$/.test(text) ? inFours(text) : linked(text);
}

/** Only a web address becomes a link. Of one whose path is hidden, that is the site. @param {string} text */
function linked(text) {
  const [, address, rest] = text.match(/^(https?:\/\/[^\s•]+)$/i) ?? text.match(/^(https?:\/\/[^\s•/]+\/)(•+)$/i) ?? [];
  return address ? [h("a", { href: address, target: "_blank", rel: "noreferrer" }, address), rest] : text;
}

/** Word of what nobody could see in a value. @param {string} text */
const unseenIn = (text) => [
  /^\s/.test(text) && badge("info", "starts with white space"),
  /\s$/.test(text) && badge("info", /[\r\n]$/.test(text) ? "ends with a line end" : "ends with white space"),
];

/** A value, with buttons to show and to copy it. @param {Shown} shown @param {Secret} secret @param {{key?: string, of?: string}} how a letter that copies it, and its label */
export function valueBox(shown, secret, { key = "", of = "" } = {}) {
  const object = of && `: ${of}`;
  if (shown.text === "") return absent("empty");
  const text = h("bdi", "text", linked(shown.text));
  const unseen = h("span", "marks", unseenIn(shown.text));
  let timer = 0;
  function hide() {
    clearTimeout(timer);
    text.classList.remove("revealed");
    fill(text, linked(shown.text));
    fill(unseen, unseenIn(shown.text));
    fill(toggle, face("show", "Show", object));
    toggle.title = "Show";
  }
  async function reveal() {
    const whole = await call("reveal", secret);
    fill(text, readable(whole, secret));
    text.classList.toggle("prose", "field" in secret && secret.field === "notes");
    fill(unseen, unseenIn(whole));
    text.classList.add("revealed");
    fill(toggle, face("hide", "Hide", object));
    toggle.title = "Hide";
    timer = setTimeout(hide, revealedMs);
  }
  const toggle = harmless(tool("show", "Show", object, () => (text.matches(".revealed") ? hide() : reveal())));
  whenHidden(text, hide);
  return h("div", "value", h("div", "told", text, unseen), shown.hidden && toggle, harmless(tool("copy", "Copy", object, () => copy(secret), key)));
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
export const fileBox = (text, save, ...more) => h("div", "value", h("bdi", "text", text), tool("save", "Save", `: ${text}`, save), more);

/** A value from a history, a conflict or a held edit. @param {Value} value */
export function listedValue(value) {
  if (effectOf(value)) return h("div", "value", h("span", "text", effectOf(value)));
  if (value.unset) return absent("removed");
  const name = attachmentIn(value.field);
  if (name) return fileBox(`A file of ${size(value.size ?? 0)}`, () => download(name, "attachment-value", value.id));
  return valueBox(value, { path: value.path, value: value.id });
}

/** A record's one-time code. Once shown, it is followed by the next for as long as a revealed value stays. @param {ShownRecord} record */
export function codeBox({ path, id }) {
  const dots = "••••••";
  const text = h("span", "text", dots);
  let [timer, until] = [0, 0];
  /** @param {"code" | "copy-code"} action */
  async function show(action) {
    const { code, seconds_left, doubtful } = await call(action, { path, id });
    const end = Date.now() + seconds_left * 1000;
    const tick = () => {
      const left = Math.round((end - Date.now()) / 1000);
      const told = h("small", {}, ` ${left} s left`, doubtful && ", from a key that may be out of date");
      fill(text, left < 0 ? dots : [h("span", "revealed", code), told]);
      clearTimeout(timer);
      if (left >= 0) timer = setTimeout(tick, 1000);
      else if (text.isConnected && Date.now() < until) show("code").catch(() => {}); // It stays covered.
    };
    tick();
    return code;
  }
  /** @param {"code" | "copy-code"} action */
  function begin(action) {
    until = Date.now() + revealedMs;
    return show(action);
  }
  const showCode = () => begin("code");
  const copyCode = async () => {
    await putOnClipboard(begin("copy-code").then((text) => ({ text })));
    toast(["Copied the code of ", named(path), "."]);
  };
  const buttons = [tool("show", "Show", " the one-time code", showCode), tool("copy", "Copy", " the one-time code", copyCode, "t")];
  return h("div", "value", text, buttons.map(harmless));
}
