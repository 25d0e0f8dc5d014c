// The record that is open.

import { call, download, hasCode } from "./api.js";
import { stepIn, stepOut } from "./back.js";
import { reread } from "./boxes.js";
import { ask, button, coalesced, field, harmless, input, toast, tool } from "./controls.js";
import { badge, h, hint, keep, named, note, p, row, since } from "./dom.js";
import { edit, folderInput } from "./editor.js";
import { readChosen } from "./files.js";
import { icon, tile } from "./icons.js";
import { ruleInWords } from "./rules.js";
import { codeBox, fileBox, listedValue, valueBox } from "./secret.js";
import { inFolder, inOrder, label, pathFor, size, titleOf } from "./words.js";

const erased = "That record has been erased, or merged with another of its name.";

/** @param {Marked} r */
export const marks = (r) => [!!r.conflicts?.length && badge("alarm", "conflict"), !!r.held?.length && badge("alarm", "held edit")];

/** @param {VaultRecord} r */
const standing = (r) => [
  r.doubts?.length ? badge("warning", "may be out of date") : r.sync === "synced" && badge("good", "synced"),
  marks(r),
  r.sync === "local-only" && badge("warning", r.unchecked ? "unchecked" : "local-only"),
  r.in_browsers_only && badge("info", "copied only to browsers"),
  r.trashed ? badge("info", "trash") : r.archived && badge("info", "archived"),
];

/** @param {Child} title @param {Child} content */
const line = (title, content) => h("div", "line", h("div", "label", title), content);

const shortcuts = {
  "/": "search",
  n: "new record",
  c: "copy the password, or a card's number",
  u: "copy the user name",
  t: "copy the one-time code",
  e: "edit",
  l: "lock",
};

/** @param {string} why @param {Child} back */
const nothingOpen = (why, back) =>
  h(
    "div",
    "empty",
    back,
    p(why),
    h(
      "div",
      "keys",
      Object.entries(shortcuts).map(([key, does]) => [h("kbd", {}, key), h("span", {}, does)]),
    ),
  );

/** @param {() => void} review @param {() => void} opened */
export function recordPane(review, opened) {
  let asked = { path: "", history: false, id: "" };
  const node = h("section", { className: "record", ariaLabel: "The open record", tabIndex: -1 });

  const back = () => harmless(button([icon("back"), "Back"], () => open(""), "quiet back"));

  const refresh = coalesced(async () => {
    const mine = asked;
    /** @param {unknown} error */
    const gone = (error) => (hasCode(error, "not-found") ? erased : Promise.reject(error));
    const found = mine.path ? await call("record", mine).catch(gone) : "Choose a record.";
    if (typeof found !== "string") [mine.id, mine.path] = [found.id, found.path];
    opened();
    if (mine === asked) keep(node, [found], (r) => (typeof r === "string" ? nothingOpen(r, back()) : draw(r)));
  });

  /** @param {string} path */
  async function open(path, history = false, id = "") {
    if (path !== asked.path) node.replaceChildren(); // or a quick key would copy from the last one
    asked = { path, history, id };
    if (path) stepIn(node, () => open(""));
    else stepOut(node);
    opened();
    await refresh();
  }

  /** @param {VaultRecord} r */
  async function showHistory(r) {
    await open(r.path, !asked.history, r.id);
    node.querySelector(".history")?.firstElementChild?.scrollIntoView({ block: "nearest" });
  }

  /** @param {VaultRecord} r */
  function draw(r) {
    const [folder, name] = titleOf(r);
    const disputed = r.conflicts?.length
      ? "Two devices changed this record without seeing each other."
      : r.held?.length
        ? "An edit to this record is held, and may be newer."
        : "";
    return h(
      "article",
      "stack",
      h("div", "bar", back(), !r.trashed && [star(r), button("Edit", () => edit(r, (path) => open(path, false, r.id)), "primary", "e")]),
      h("div", "heading", tile(r.kind, name), h("div", {}, h("h1", {}, named(name)), folder && hint(icon("folder"), named(folder.slice(0, -1))))),
      row(standing(r), hint("Changed ", since(r.modified))),
      disputed
        ? note("warning", h("span", {}, disputed), button("Compare", review))
        : !!r.doubts?.length && note("warning", `This record may be out of date: ${r.doubts.map((d) => d.what).join("; ")}.`),
      h("div", "card lined", fields(r), attachments(r)),
      h(
        "div",
        "row others",
        button([icon("history"), asked.history ? "Hide history" : "History"], () => showHistory(r), "", "h"),
        r.trashed ? trashActions(r, open) : actions(r, open, refresh),
      ),
      asked.history && [
        h("h2", {}, "History"),
        h(
          "div",
          "card lined history",
          r.history?.map((value) => earlier(r, value)),
        ),
      ],
    );
  }
  return { node, refresh, open, path: () => asked.path };
}

/**
 * A dialog's work on the version of a record that was shown. If that has changed it says how, and the next try is on the new one.
 * @param {VaultRecord} r @param {(version: string) => Promise<unknown>} work
 */
function retrying(r, work) {
  let shown = r;
  return () =>
    work(shown.version).catch(async (error) => {
      if (!hasCode(error, "changed")) throw error;
      const [before, now] = [shown, await reread(shown).catch((error) => (hasCode(error, "not-found") ? null : Promise.reject(error)))];
      if (!now || now.trashed) throw new Error(`nothing was done: meanwhile the record was ${now ? "moved to the trash" : "erased"}`);
      shown = now;
      const how = now.path === before.path ? "its fields or attachments have changed" : `it was renamed to “${now.path}”, and may have changed`;
      throw new Error(`nothing was done: since this record was shown, ${how}. Try again to go on all the same, or cancel to look at it`);
    });
}

/** @param {VaultRecord} r */
function star(r) {
  const is = r.fields.favorite?.text === "true";
  /** @type {{set: Record<string, string>, unset: string[]}} */
  const change = is ? { set: {}, unset: ["favorite"] } : { set: { favorite: "true" }, unset: [] };
  const save = () => call("save", { path: r.path, id: r.id, base: r.version, seen: { favorite: r.fields.favorite?.mark ?? "" }, ...change });
  return Object.assign(tool("favorites", "Favourite", "", save), { name: "favorite", ariaPressed: `${is}` });
}

/** @param {VaultRecord} r @param {Place} place @param {Shown} shown */
function fieldBox(r, { name, main, label: own }, shown) {
  const rule = ruleInWords(name, shown.text);
  const how = { key: main ? "c" : name === "username" ? "u" : "", of: own ?? label(name) };
  return rule ? h("div", "value", h("span", "text", rule)) : valueBox(shown, { path: r.path, record: r.id, field: name }, how);
}

/** A one-time code stands for its key, which the editor has. @param {VaultRecord} r */
const fields = (r) =>
  inOrder(r.form, r).map((place) => {
    const { name } = place;
    const shown = r.fields[name];
    const doubts = [r.conflicts?.includes(name) && badge("alarm", "conflict"), r.held?.includes(name) && badge("alarm", "held edit")];
    if (name === "totp" && shown?.text && !r.trashed) return line(["One-time code", doubts], codeBox(r));
    return Object.hasOwn(r.fields, name) && shown && line([named(place.label ?? label(name)), doubts], fieldBox(r, place, shown));
  });

/** @param {VaultRecord} r */
const attachments = (r) =>
  r.attachments?.map((file) => {
    const which = { path: r.path, id: r.id, name: file.name };
    const remove = () =>
      ask("Remove this attachment?", {
        body: p(named(file.name), " stays in the record's history."),
        submit: "Remove",
        run: retrying(r, (version) => call("detach-version", { version, name: file.name })),
      });
    const save = () => download(file.name, "attachment", which);
    return line(`Attachment, ${size(file.size)}`, fileBox(file.name, save, !r.trashed && tool("remove", "Remove", `: ${file.name}`, remove)));
  });

/** @param {VaultRecord} r @param {Value} value */
function earlier(r, value) {
  const restore = () =>
    call("resolve", [{ id: value.id, base: r.version }]).then(() => toast("Restored. The value that it replaced is in the history."));
  const box = listedValue(value);
  if (value.was_held) box.append(badge("warning", "never accepted"));
  if (value.current) box.append(badge("good", "current"));
  else if (!r.trashed && value.field !== "@state") box.append(button("Restore", restore, "quiet"));
  return line([named(label(value.field)), "·", named(value.device), "·", since(value.time)], box);
}

/** @typedef {(path: string, history?: boolean, id?: string) => Promise<void>} Open */

/** Each ends once the record shows as it has become, so that the next is not refused. @param {VaultRecord} r @param {Open} open @param {() => unknown} refresh */
function actions(r, open, refresh) {
  function rename() {
    const to = input({ value: r.path, required: true });
    const run = retrying(r, async (version) => call("move-version", { version, name: pathFor(to.value, titleOf(r)[1]) }).then(refresh));
    ask("Rename", { body: field("Name", to, "A slash makes a folder."), submit: "Rename", run });
  }
  function move() {
    const [folder, name] = titleOf(r);
    const to = folderInput(folder);
    const run = retrying(r, async (version) => call("move-version", { version, name: inFolder(to.control.value, name) }).then(refresh));
    ask("Move to a folder", { body: to.node, submit: "Move", run });
  }
  function attach() {
    const chosen = input({ type: "file", required: true });
    const run = retrying(r, async (version) =>
      call("attach", { version, name: chosen.files?.[0]?.name ?? "" }, { file: await readChosen(chosen, 100) }).then(refresh),
    );
    ask("Attach a file", { body: field("File", chosen, "It replaces any attachment of the same name."), submit: "Attach", run });
  }
  async function remove() {
    await call("delete-version", r.version);
    toast("Moved to the trash.").append(button("Undo", () => putBack(r), "quiet"));
    await open("");
  }
  const archive = () => call("archive-version", { version: r.version, archived: !r.archived }).then(refresh);
  return [
    button([icon("attach"), "Attach"], attach),
    button([icon("rename"), "Rename"], rename),
    button([icon("folder"), "Move"], move),
    button([icon("archive"), r.archived ? "Unarchive" : "Archive"], archive),
    button([icon("trash"), "Delete"], remove),
  ];
}

/** @param {VaultRecord} r */
async function putBack(r) {
  await call("undelete", { path: r.path, id: r.id });
  const now = await reread(r).catch(() => null); // It is back either way.
  if (now && now.path !== titleOf(r).join("")) toast(["It is back as ", named(now.path), ", since another record has its name."], "warning");
  else toast("It is back among your records.");
}

/** @param {VaultRecord} r @param {Open} open */
function trashActions(r, open) {
  const body = p(named(r.path), " and its history are erased on every device. For 30 days, only the paper key can bring them back.");
  async function run() {
    if (!(await call("empty-trash", [r.version])))
      throw new Error("nothing was erased: the record has changed since it was shown. Cancel, and look at it again");
    await open("");
  }
  const erase = () => ask("Erase this record?", { body, submit: "Erase", danger: true, run });
  return [button("Put back", () => putBack(r), "primary"), button([icon("trash"), "Erase"], erase)];
}
