// The record that is open.

import { call, download, hasCode } from "./api.js";
import { leaveHome } from "./back.js";
import { ask, button, coalesced, field, input, toast } from "./controls.js";
import { badge, h, hint, keep, named, note, p, row, since } from "./dom.js";
import { edit, reread } from "./editor.js";
import { readChosen } from "./files.js";
import { ruleInWords } from "./rules.js";
import { codeBox, fileBox, listedValue, valueBox } from "./secret.js";
import { inOrder, label, pathFor, size, titleOf } from "./words.js";

const erased = "That record has been erased, or merged with another of its name.";

/** @param {Marked} r */
export const marks = (r) => [
  !!r.conflicts?.length && badge("alarm", "conflict"),
  !!r.held?.length && badge("alarm", "held edit"),
  r.sync === "local-only" && badge("warning", r.unchecked ? "unchecked" : "local-only"),
  r.trashed ? badge("info", "trash") : r.archived && badge("info", "archived"),
];

/** @param {Child} title @param {Child} content */
const line = (title, content) => h("div", { className: "line", role: "group" }, h("div", "label", title), content);

const shortcuts = {
  "/": "search",
  n: "new record",
  c: "copy the password",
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
  const node = h("section", { className: "record", ariaLabel: "The open record" });

  const back = () => button("‹ All records", () => open(""), "quiet back");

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
    if (path) leaveHome();
    opened();
    await refresh();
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
      back(),
      h("div", {}, hint(named(folder)), h("h1", {}, named(name))),
      row(
        r.doubts?.length ? badge("warning", "may be out of date") : r.sync === "synced" && badge("good", "synced"),
        marks(r),
        hint("Changed ", since(r.modified)),
      ),
      disputed
        ? note("warning", h("span", {}, disputed), button("Compare", review))
        : !!r.doubts?.length && note("warning", `This record may be out of date: ${r.doubts.map((d) => d.what).join("; ")}.`),
      h("div", "card lined", fields(r), attachments(r)),
      row(
        r.trashed ? trashActions(r, open) : actions(r, open),
        button(asked.history ? "Hide history" : "History", () => open(r.path, !asked.history, r.id), "", "h"),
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

const copyKeys = new Map([
  ["password", "c"],
  ["username", "u"],
]);

/** @param {VaultRecord} r @param {string} name @param {Shown} shown */
function fieldBox(r, name, shown) {
  const rule = ruleInWords(name, shown.text);
  return rule ? h("div", "value", h("span", "text", rule)) : valueBox(shown, { path: r.path, record: r.id, field: name }, copyKeys.get(name));
}

/** @param {VaultRecord} r */
const fields = (r) =>
  inOrder(Object.keys(r.fields)).map((name) => {
    const shown = r.fields[name];
    const title = [
      named(label(name)),
      r.conflicts?.includes(name) && badge("alarm", "conflict"),
      r.held?.includes(name) && badge("alarm", "held edit"),
    ];
    return [name === "totp" && shown?.text && !r.trashed && line("One-time code", codeBox(r)), shown && line(title, fieldBox(r, name, shown))];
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
    return line(`Attachment, ${size(file.size)}`, fileBox(file.name, save, !r.trashed && button("Remove", remove, "quiet")));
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

/** @param {VaultRecord} r @param {Open} open */
function actions(r, open) {
  function rename() {
    const to = input({ value: r.path, required: true });
    const run = retrying(r, async (version) => call("move-version", { version, name: pathFor(to.value, titleOf(r)[1]) }));
    ask("Rename", { body: field("Name", to, "A slash makes a folder."), submit: "Rename", run });
  }
  function attach() {
    const chosen = input({ type: "file", required: true });
    const run = retrying(r, async (version) =>
      call("attach", { version, name: chosen.files?.[0]?.name ?? "" }, { file: await readChosen(chosen, 100) }),
    );
    ask("Attach a file", { body: field("File", chosen, "It replaces any attachment of the same name."), submit: "Attach", run });
  }
  async function remove() {
    await call("delete-version", r.version);
    toast("Moved to the trash.");
    await open("");
  }
  return [
    button("Edit", () => edit(r, (path) => open(path, false, r.id)), "primary", "e"),
    button("Attach", attach),
    button("Rename", rename),
    button(r.archived ? "Unarchive" : "Archive", () => call("archive-version", { version: r.version, archived: !r.archived })),
    button("Delete", remove),
  ];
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
  async function putBack() {
    await call("undelete", { path: r.path, id: r.id });
    const now = await reread(r).catch(() => null); // It is back either way.
    if (now && now.path !== titleOf(r).join("")) toast(["It is back as ", named(now.path), ", since another record has its name."], "warning");
    else toast("It is back among your records.");
  }
  return [button("Put back", putBack, "primary"), button("Erase", erase)];
}
