// Making or changing a record. Only what the owner has changed is saved, against the version that was open,
// so another device's edit is never overwritten.

import { call } from "./api.js";
import { ask, button, field, input, toast } from "./controls.js";
import { fill, h, hint, note, row } from "./dom.js";
import { lineEndsOf } from "./lineends.js";
import { ruleEditor, ruleExample, rulesToAdd } from "./rules.js";
import { copy, copyTyped } from "./secret.js";
import { inOrder, label, pathFor, usualFields } from "./words.js";

/** A single line loses the line ends that a paste or the Enter key has put around it, which nobody sees. @param {string} text */
const bare = (text) => text.replace(/^\n*(?:([^\n]+)\n*)?$/, "$1");

const settles =
  "Two devices changed this, and only one's value is here. Saving a change settles that: the other's stays only in the history. Review shows both.";

/** @param {ShownRecord} record */
export const reread = ({ path, id }) => call("record", { path, id, history: false });

/** Says what a save has met. @param {VaultRecord} before @param {string[]} fields those that it changed */
async function tellOfChange(before, fields) {
  const conflicts = (await reread(before).catch(() => null))?.conflicts ?? []; // It is saved either way.
  if (conflicts.includes("@path") && !before.conflicts?.includes("@path"))
    toast("Saved, but meanwhile the record was erased, or another was given its name. If it was erased, only what you changed is left.", "warning");
  else if (fields.some((name) => conflicts.includes(name)))
    toast("Saved, beside a value that came meanwhile. Choose between them under Review.", "warning");
  else toast("Changed.");
}

/** @param {VaultRecord | null} record @param {string} name */
function fieldEditor(record, name) {
  const stored = record && Object.hasOwn(record.fields, name) ? record.fields[name] : undefined;
  const warning = record?.conflicts?.includes(name) && note("warning", settles);
  return ruleEditor(name, stored, warning) ?? textEditor(record, name, stored, warning);
}

/**
 * It is a text area, since an input would drop a key's line ends, and browsers offer to save a password input.
 * @param {VaultRecord | null} record @param {string} name @param {Shown | undefined} stored @param {Child} warning
 */
function textEditor(record, name, stored, warning) {
  const oneLine = (usualFields.includes(name) && name !== "notes") || ruleExample(name) !== "";
  const area = h("textarea", { rows: name === "notes" ? 3 : 1, autocomplete: "off", autocapitalize: "off", spellcheck: false });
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
    area.placeholder = removed ? "will be removed" : unread ? "hidden; typing replaces it" : ruleExample(name);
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
    show.textContent = on ? "Show" : "Hide";
  }
  const show = button("Show", toggle, "quiet");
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
  const secret = unread || name === "password" || name === "totp";
  cover(secret);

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

  /** The new value: "" to remove the field, or null if it is unchanged. */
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

  async function generate() {
    area.value = await call("generate", {});
    update();
    cover(false);
  }
  function remove() {
    [area.value, removed] = ["", true];
    update();
  }
  const controls = [
    secret && [show, button("Copy", copyValue, "quiet")],
    name === "password" && button("Generate", generate, "quiet"),
    stored && button("Remove", remove, "quiet"),
  ];
  return {
    name,
    area,
    node: h("div", "edited", field(label(name), area), row(controls), replacing, warning),
    seen: () => seen,
    change,
  };
}

/** @param {VaultRecord | null} record null for a new one @param {(path: string) => Promise<void>} saved */
export function edit(record, saved) {
  const path = input({ required: true, placeholder: "Work/GitHub" });
  const editors = inOrder([...usualFields, ...Object.keys(record?.fields ?? {})]).map((name) => fieldEditor(record, name));
  const fields = h(
    "div",
    "stack",
    editors.map((e) => e.node),
  );

  const another = input({ placeholder: "Name of another field", ariaLabel: "Name of another field" });
  const taken = h("div", { hidden: true, role: "alert" }, note("warning", "That field is above already. Change it there, or choose another name."));
  function addField() {
    const name = another.value.trim().normalize();
    if (name === "") return another.focus();
    taken.hidden = !editors.some((e) => e.name.normalize() === name || label(e.name) === name);
    if (!taken.hidden) return another.focus();
    another.value = "";
    append(name);
  }
  /** @param {string} name */
  function append(name) {
    const editor = fieldEditor(record, name);
    editors.push(editor);
    fields.append(editor.node);
    editor.area.focus();
    offerRules();
  }
  const rule = h("select", { ariaLabel: "Another site, or a rule for filling" });
  function offerRules() {
    const options = rulesToAdd(editors.map((e) => e.name)).map((value) => h("option", { value }, label(value)));
    fill(rule, h("option", { value: "" }, "Another site, or a rule for filling"), options);
  }
  offerRules();
  another.onkeydown = (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    addField();
  };

  async function run() {
    if (another.value.trim()) throw new Error("a field has been named and not added. Press Add field, or empty that box");
    const changes = editors.map((e) => ({ name: e.name, value: e.change() }));
    const set = Object.fromEntries(changes.flatMap(({ name, value }) => (value ? [[name, value]] : [])));
    const unset = changes.filter((c) => c.value === "").map((c) => c.name);
    const at = record?.path ?? pathFor(path.value);
    const seen = Object.fromEntries(editors.map((e) => [e.name, e.seen()]));
    const made = await call("save", { path: at, id: record?.id ?? "", seen, set, unset, base: record?.version ?? "" });
    if (made && record) await tellOfChange(record, [...Object.keys(set), ...unset]);
    else toast(made ? "Created." : "Nothing changed.");
    await saved(at);
  }
  const body = [
    !record && field("Name", path, "A slash makes a folder."),
    fields,
    h("div", "another", another, button("Add field", addField)),
    taken,
    h(
      "div",
      "another",
      rule,
      button("Add rule", () => (rule.value ? append(rule.value) : rule.focus())),
    ),
  ];
  const typed = () => editors.some((e) => e.change() !== null);
  ask(record ? ["Edit ", h("bdi", {}, record.path)] : "New record", { body, submit: "Save", typed, run });
  if (record) editors[0]?.area.focus();
}
