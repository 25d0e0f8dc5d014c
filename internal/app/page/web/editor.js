// Making or changing a record. Only what the owner has changed is saved, against the version that was open,
// so another device's edit is never overwritten.

import { call } from "./api.js";
import { ask, button, field, input, toast } from "./controls.js";
import { h, hint, row } from "./dom.js";
import { inOrder, label, usualFields } from "./words.js";

/** A single line loses the line ends that a paste or the Enter key has put around it, which nobody sees. @param {string} text */
const bare = (text) => text.replace(/^\n*(?:([^\n]+)\n*)?$/, "$1");

/** A text area turns each line end into LF. This gives them back if all were alike. @param {string} original @param {string} text */
function withLineEndsOf(original, text) {
  const [end, another] = new Set(original.match(/\r\n?|\n/g));
  return end && !another ? text.replaceAll("\n", end) : text;
}

/**
 * One field. It is a text area, since an input would drop a key's line ends, and browsers offer to save a password input.
 * @param {VaultRecord | null} record @param {string} name
 */
function fieldEditor(record, name) {
  const stored = record && Object.hasOwn(record.fields, name) ? record.fields[name] : undefined;
  const oneLine = usualFields.includes(name) && name !== "notes";
  const area = h("textarea", { rows: name === "notes" ? 3 : 1, autocomplete: "off", autocapitalize: "off", spellcheck: false });
  let unread = !!stored?.hidden;
  let removed = false;
  let original = unread ? "" : (stored?.text ?? "");
  area.value = original;
  let before = area.value; // as read back, since a text area changes line ends
  const replacing = hint("This replaces the whole hidden value. To add to that, empty this box and press Show.");
  /** A stray Enter or space, which nobody sees, must not replace what was never shown. */
  const untouched = () => unread && area.value.trim() === "";

  function update() {
    replacing.hidden = !unread || untouched() || removed || oneLine;
    area.placeholder = removed ? "will be removed" : unread ? "hidden; typing replaces it" : "";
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
    if (record && untouched()) {
      const text = await call("reveal", { path: record.path, record: record.id, field: name });
      if (!untouched()) return;
      area.value = text;
      [original, before, unread] = [text, area.value, false];
      update();
    }
    cover(!area.matches(".covered"));
  }
  const secret = unread || name === "password" || name === "totp";
  cover(secret);

  async function generate() {
    area.value = await call("generate", {});
    cover(false);
  }
  function remove() {
    [area.value, removed] = ["", true];
    update();
  }
  const controls = [secret && show, name === "password" && button("Generate", generate, "quiet"), stored && button("Remove", remove, "quiet")];
  return {
    name,
    area,
    node: h("div", "edited", field(label(name), area), row(controls), replacing),
    /** The new value: "" to remove the field, or null if it is unchanged. */
    change() {
      if (area.value === before && !(removed && before === "")) return null;
      if (untouched()) return removed ? "" : null;
      return withLineEndsOf(original, bare(area.value));
    },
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
  function addField() {
    const name = another.value.trim().normalize();
    if (name === "") return another.focus();
    let editor = editors.find((e) => e.name.normalize() === name || label(e.name) === name);
    if (!editor) {
      editor = fieldEditor(record, name);
      editors.push(editor);
      fields.append(editor.node);
    }
    another.value = "";
    editor.area.focus();
  }
  another.onkeydown = (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    addField();
  };

  async function run() {
    const changes = editors.map((e) => ({ name: e.name, value: e.change() }));
    const set = Object.fromEntries(changes.flatMap(({ name, value }) => (value ? [[name, value]] : [])));
    const unset = changes.filter((c) => c.value === "").map((c) => c.name);
    const at = record?.path ?? path.value.trim();
    const made = await call("save", { path: at, set, unset, base: record?.version ?? "" });
    toast(!made ? "Nothing changed." : record ? "Changed." : "Created.");
    await saved(at);
  }
  const body = [!record && field("Name", path, "A slash makes a folder."), fields, h("div", "another", another, button("Add field", addField))];
  const typed = () => editors.some((e) => e.change() !== null);
  ask(record ? ["Edit ", h("bdi", {}, record.path)] : "New record", { body, submit: "Save", typed, run });
  if (record) editors[0]?.area.focus();
}
