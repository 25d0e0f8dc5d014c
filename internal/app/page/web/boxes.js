// The editor's box for one field.

import { call } from "./api.js";
import { whenHidden } from "./concealing.js";
import { asTyped, button, coalesced, face, field, harmless, tool } from "./controls.js";
import { fill, h, hint, note, row } from "./dom.js";
import { lineEndsOf } from "./lineends.js";
import { ruleEditor, ruleExample } from "./rules.js";
import { copy, copyTyped } from "./secret.js";
import { label, usualFields } from "./words.js";

/** A single line loses the line ends that a paste or the Enter key has put around it, which nobody sees. @param {string} text */
const bare = (text) => text.replace(/^\n*(?:([^\n]+)\n*)?$/, "$1");

const settles =
  "Two devices changed this, and only one's value is here. Saving a change settles that: the other's stays only in the history. Review shows both.";

/** @param {ShownRecord} record */
export const reread = ({ path, id }) => call("record", { path, id, history: false });

/** @type {[string, Recipe][]} */
const recipes = [
  ["24 characters", {}],
  ["16 characters", { length: 16 }],
  ["20 letters and digits", { length: 20, no_symbols: true }],
  ["7 words", { words: 7 }],
  ["6 digits", { length: 6, no_lower: true, no_upper: true, no_symbols: true }],
];

/**
 * @typedef {object} Box
 * @property {string} name
 * @property {string} label
 * @property {HTMLElement} node
 * @property {HTMLElement} area what takes the focus
 * @property {() => string} seen the mark of the value that it was filled from
 * @property {() => string | null} change the new value: "" to remove the field, or null if it is unchanged
 * @property {() => void} [uncover]
 */

/** @typedef {(password: string) => Promise<void>} Keep saves a password that has been generated */

/** @param {VaultRecord | null} record @param {Place} place @param {Keep} keep @returns {Box} */
export function fieldEditor(record, place, keep) {
  const { name } = place;
  const stored = record && Object.hasOwn(record.fields, name) ? record.fields[name] : undefined;
  const warning = record?.conflicts?.includes(name) && note("warning", settles);
  return { label: place.label ?? label(name), ...(ruleEditor(name, stored, warning) ?? textEditor(record, place, stored, warning, keep)) };
}

/** The keyboard that a phone brings up for a box. @param {Place} place */
function keyboardFor({ name, keyboard = /^(url|never fill on)\d*$/.test(name) ? "url" : "text" }) {
  return keyboard === "words" ? { autocapitalize: "words" } : { inputMode: keyboard };
}

/**
 * It is a text area, since an input would drop a key's line ends, and browsers offer to save a password input.
 * @param {VaultRecord | null} record @param {Place} place @param {Shown | undefined} stored @param {Child} warning @param {Keep} keep
 */
function textEditor(record, place, stored, warning, keep) {
  const { name, label: title = label(name) } = place;
  const oneLine = (usualFields.includes(name) && name !== "notes") || !!place.label || ruleExample(name) !== "";
  const area = h("textarea", { rows: name === "notes" ? 3 : 1, enterKeyHint: oneLine ? "done" : "enter", ...asTyped, ...keyboardFor(place) });
  let unread = !!stored?.hidden;
  let removed = false;
  let original = unread ? "" : (stored?.text ?? "");
  area.value = original;
  let withLineEnds = lineEndsOf(original);
  const exact = () => withLineEnds(area.value, area.selectionEnd);
  let seen = stored?.mark ?? "";
  let before = area.value; // as read back, since a text area changes line ends
  const replacing = hint("This replaces the whole hidden value. To add to that, empty this box and press Show.");
  /** A stray Enter or space, which nobody sees, must not replace what was never shown. */
  const untouched = () => unread && area.value.trim() === "";

  function update() {
    exact();
    replacing.hidden = !unread || untouched() || removed || oneLine;
    area.placeholder = removed ? "will be removed" : unread ? `${stored?.text} (typing replaces it)` : (place.example ?? ruleExample(name));
    area.rows = Math.min(12, Math.max(area.rows, area.value.split("\n").length));
  }
  area.oninput = update;
  area.onkeydown = (event) => {
    if (!oneLine || event.key !== "Enter" || event.shiftKey || event.isComposing || bare(area.value).includes("\n")) return;
    event.preventDefault();
    area.form?.requestSubmit();
  };
  update();

  /** @param {boolean} on */
  function cover(on) {
    area.classList.toggle("covered", on);
    show.title = on ? "Show" : "Hide";
    fill(show, face(on ? "show" : "hide", show.title, `: ${title}`));
  }
  const show = harmless(tool("show", "Show", "", toggle));
  async function toggle() {
    if (!area.matches(".covered")) return cover(true); // Hiding reads nothing, or the owner would count as having seen it.
    if (record && untouched()) {
      // The mark is read first, so it never stands for a newer value than the one shown.
      const now = await reread(record);
      const text = await call("reveal", { path: now.path, record: record.id, field: name });
      if (!untouched()) return;
      area.value = text;
      [original, before, unread] = [text, area.value, false];
      [withLineEnds, seen] = [lineEndsOf(text), now.fields[name]?.mark ?? ""];
      update();
    }
    cover(false);
  }
  const secret = unread || name === "password" || name === "totp" || (!!place.label && !place.open && !place.main && name !== "email");
  cover(secret);
  whenHidden(area, () => cover(secret));

  /** Chromium would hand over the dots that it draws. @param {DataTransfer | null} to */
  function giveSelection(to) {
    const text = area.value.slice(area.selectionStart, area.selectionEnd);
    if (!text || !to || !area.matches(".covered")) return false;
    to.clearData();
    to.setData("text/plain", text);
    return true;
  }
  area.ondragstart = (event) => void giveSelection(event.dataTransfer);
  area.oncopy = area.oncut = (event) => {
    if (!giveSelection(event.clipboardData)) return;
    event.preventDefault();
    if (event.type === "cut") document.execCommand("delete"); // which can be undone
  };

  function change() {
    if (area.value === before && !(removed && before === "")) return null;
    if (untouched()) return removed ? "" : null;
    return name === "notes" || (!oneLine && /[\r\n]/.test(original)) || bare(area.value) === area.value ? exact() : bare(area.value);
  }

  /** Copies what the field would have after a save. */
  function copyValue() {
    if (record && unread && change() === null) return copy({ path: record.path, record: record.id, field: name });
    const text = change() ?? original;
    if (!text) throw new Error("that box is empty, so nothing was copied");
    return copyTyped(text, "what is in the box");
  }

  const recipe = h("select", { hidden: true, ariaLabel: "Kind of password" }, [recipes.map(([text]) => h("option", {}, text))]);
  const generate = coalesced(async () => {
    const password = await call("generate", recipes[recipe.selectedIndex]?.[1] ?? {});
    await keep(password);
    area.value = password;
    recipe.hidden = false;
    update();
    cover(false);
  });
  recipe.onchange = generate;
  function remove() {
    [area.value, removed] = ["", true];
    update();
  }
  const controls = [
    secret && [show, harmless(tool("copy", "Copy", `: ${title}`, copyValue))],
    name === "password" && harmless(button("Generate", generate, "quiet")),
    stored && (unread || !oneLine) && tool("remove", "Remove", `: ${title}`, remove),
  ];
  const node = h("div", "edited", field(title, area), row(controls), name === "password" && recipe, replacing, warning);
  node.dataset.field = name;
  return { name, area, node, seen: () => seen, change, uncover: () => unread && show.click() };
}
