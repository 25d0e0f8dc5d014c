// Making or changing a record. Only what the owner has changed is saved, against the version that was open,
// so another device's edit is never overwritten.

import { call } from "./api.js";
import { fieldEditor, reread } from "./boxes.js";
import { ask, button, field, harmless, input, isTouched, toast } from "./controls.js";
import { fill, h, note } from "./dom.js";
import { draft } from "./draft.js";
import { icon } from "./icons.js";
import { rulesToAdd } from "./rules.js";
import { knownFolders } from "./shelves.js";
import { inFolder, inOrder, label, pathFor, titleOf, usualFields } from "./words.js";

/** @typedef {(path: string) => Promise<void>} Saved */

/** @type {[Kind, string][]} */
const kinds = [
  ["login", "Login"],
  ["card", "Card"],
  ["identity", "Identity"],
  ["note", "Note"],
];

/** Says what a save has met. @param {VaultRecord} before @param {string[]} fields those that it changed */
async function tellOfChange(before, fields) {
  const conflicts = (await reread(before).catch(() => null))?.conflicts ?? []; // It is saved either way.
  if (conflicts.includes("@path") && !before.conflicts?.includes("@path"))
    toast("Saved, but meanwhile the record was erased, or another was given its name. If it was erased, only what you changed is left.", "warning");
  else if (fields.some((name) => conflicts.includes(name)))
    toast("Saved, beside a value that came meanwhile. Choose between them under Review.", "warning");
  else toast("Changed.");
}

/** A box that suggests the vault's folders. @param {string} folder with its slash */
export function folderInput(folder) {
  const control = input({ value: folder.slice(0, -1), placeholder: "None", autocapitalize: "sentences" });
  control.setAttribute("list", "folders");
  const options = knownFolders().map((value) => h("option", { value }));
  return { control, node: [field("Folder", control), h("datalist", { id: "folders" }, options)] };
}

/** The boxes of a record's fields, and the means to add more. @param {VaultRecord | null} record @param {() => string} title */
function fieldEditors(record, title) {
  const generated = draft(title);
  /** @type {ReturnType<typeof fieldEditor>[]} */
  let editors = [];
  const fields = h("div", "fields");

  const another = input({ placeholder: "Name of another field", ariaLabel: "Name of another field", enterKeyHint: "next" });
  const taken = h("div", { hidden: true, role: "alert" }, note("warning", "That field is above already. Change it there, or choose another name."));
  function addField() {
    const typed = another.value.trim().normalize();
    if (typed === "") return another.focus();
    const name = usualFields.find((usual) => label(usual) === typed) ?? typed;
    taken.hidden = !editors.some((e) => e.name.normalize() === name || e.label === typed);
    if (!taken.hidden) return another.focus();
    another.value = "";
    append(name);
  }
  another.onkeydown = (event) => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    addField();
  };
  /** @param {string} name */
  function append(name) {
    const editor = fieldEditor(record, { name }, generated.keep);
    editors.push(editor);
    fields.append(editor.node);
    editor.area.focus();
    offerRules();
  }

  const rule = h("select", { ariaLabel: "Another site, or a rule for filling" });
  const addRule = button("Add rule", () => (rule.value ? append(rule.value) : rule.focus()));
  const rules = h("div", "another", rule, addRule);
  function offerRules() {
    const options = rulesToAdd(editors.map((e) => e.name)).map((value) => h("option", { value }, label(value)));
    fill(rule, h("option", { value: "" }, "Another site, or a rule"), options);
  }

  return {
    fields,
    more: [h("div", "another", another, button("Add field", addField)), taken, rules],
    first: () => editors[0],
    /** A box that has been typed in stays, whatever the form. @param {Kind} kind @param {Place[]} form */
    layOut(kind, form) {
      const typed = editors.filter((e) => e.change() !== null);
      const wanted = inOrder(form, record).map((place) => typed.find((e) => e.name === place.name) ?? fieldEditor(record, place, generated.keep));
      editors = [...new Set([...wanted, ...typed])];
      fill(fields, [editors.map((e) => e.node)]);
      fields.dataset.kind = kind;
      rules.hidden = kind !== "login";
      offerRules();
    },
    typed: () => another.value !== "" || editors.some((e) => e.change() !== null),
    dropDraft: generated.drop,
    cancelled: async () => (await generated.drop()) && toast("The password that you generated is in the trash."),
    changes() {
      if (another.value.trim()) throw new Error("a field has been named and not added. Press Add field, or empty that box");
      const changes = editors.map((e) => ({ name: e.name, value: e.change() }));
      return {
        set: Object.fromEntries(changes.flatMap(({ name, value }) => (value ? [[name, value]] : []))),
        unset: changes.filter((c) => c.value === "").map((c) => c.name),
        seen: Object.fromEntries(editors.map((e) => [e.name, e.seen()])),
      };
    },
  };
}

/** @param {VaultRecord} record @param {Saved} saved */
export async function edit(record, saved) {
  const editors = fieldEditors(record, () => titleOf(record)[1]);
  editors.layOut(record.kind, record.form);
  async function run() {
    const changes = editors.changes();
    const made = await call("save", { path: record.path, id: record.id, base: record.version, ...changes });
    await editors.dropDraft();
    if (made) await tellOfChange(record, [...Object.keys(changes.set), ...changes.unset]);
    else toast("Nothing changed.");
    await saved(record.path);
  }
  const box = ask(["Edit ", h("bdi", {}, titleOf(record)[1])], {
    body: [editors.fields, editors.more],
    submit: "Save",
    typed: editors.typed,
    cancelled: editors.cancelled,
    run,
  });
  box.node.classList.add("editor");
  if (!isTouched()) editors.first()?.area.focus();
  if (record.kind === "note") editors.first()?.uncover?.(); // Nobody edits a note unseen.
}

/** The forms of new records. They are fetched beforehand, since a key may follow the one that opens the editor at once. @type {Partial<Record<Kind, Place[]>>} */
let forms = {};

export async function fetchForms() {
  if (!forms.login) forms = await call("forms", {});
}

/** Makes a record that belongs where the list is. @param {import("./shelves.js").Where} where @param {Saved} saved */
export async function create({ shelf, folder }, saved) {
  if (!forms.login) await fetchForms();
  const name = input({ required: true, autocapitalize: "sentences" });
  const into = folderInput(folder);
  const editors = fieldEditors(null, () => name.value);
  /** @type {Kind} */
  let kind = "login";
  const switches = kinds.map(([value, text]) => Object.assign(harmless(button([icon(value), text], () => choose(value))), { value }));
  /** @param {Kind} to */
  function choose(to) {
    kind = to;
    for (const b of switches) b.ariaPressed = `${b.value === to}`;
    editors.layOut(to, forms[to] ?? []);
  }
  choose(kinds.find(([value]) => value === shelf)?.[0] ?? "login");

  async function run() {
    const changes = editors.changes();
    if (kind === "card" || kind === "identity") changes.set.category ??= kind;
    if (shelf === "favorites") changes.set.favorite ??= "true";
    const path = inFolder(into.control.value, pathFor(name.value));
    await call("save", { path, id: "", base: "", ...changes });
    await editors.dropDraft();
    toast("Created.");
    await saved(path);
  }
  const body = [
    h("div", { className: "switches", role: "group", ariaLabel: "Kind of record" }, switches),
    field("Name", name),
    editors.fields,
    into.node,
    editors.more,
  ];
  const typed = () => name.value !== "" || into.control.value !== folder.slice(0, -1) || editors.typed();
  ask("New record", { body, submit: "Save", typed, cancelled: editors.cancelled, run }).node.classList.add("editor");
}
