// What a removed device has changed lately. A thief's edits apply if they came before his removal, and only the owner can tell them from his own.

import { call } from "./api.js";
import { ask, button, choice, coalesced, dialog, field, input, paperKeyInput, toast } from "./controls.js";
import { fill, h, hint, named, note, p, row, since } from "./dom.js";
import { count, label } from "./words.js";

const verbs = new Map(
  Object.entries({
    create: "made",
    edit: "changed",
    move: "renamed",
    delete: "moved to the trash",
    undelete: "put back",
    archive: "archived",
    unarchive: "taken from the archive",
    copy: "copied",
  }),
);

/** One edit may have changed thousands of records. @param {LogEntry[]} entries */
function describe(entries) {
  const most = 5;
  /** @param {LogEntry} e */
  const line = ({ path, action, fields }) =>
    h("div", {}, named(path), `: ${verbs.get(action) ?? action}`, !!fields?.length && [" (", named(fields.map(label).join(", ")), ")"]);
  const first = entries[0];
  return [
    entries.slice(0, most).map(line),
    entries.length > most && h("div", {}, `and ${count(entries.length - most, "more record")}`),
    first && h("small", {}, named(first.device), " · ", since(first.time)),
  ];
}

/** A box to tick for each edit. @param {LogEntry[]} entries @param {Set<string>} undoable */
function editsToTick(entries, undoable) {
  /** @type {Map<string, LogEntry[]>} */
  const byEdit = new Map(entries.map((e) => [e.edit, []]));
  for (const e of entries) byEdit.get(e.edit)?.push(e);
  const boxes = [...byEdit.keys()].map((edit) => input({ type: "checkbox", value: edit, disabled: !undoable.has(edit) }));
  const node = h(
    "div",
    "stack changes",
    boxes.map((box) => choice(box, describe(byEdit.get(box.value) ?? []), box.disabled && hint("This cannot be undone here."))),
  );
  return { boxes, node };
}

/** @param {RecentChanges} recent @param {() => unknown} undone */
function editsToUndo(recent, undone) {
  const own = editsToTick(recent.edits, new Set(recent.undo));
  const beneath = editsToTick(recent.beneath, new Set(recent.beneath.map((e) => e.edit)));
  async function undo() {
    const ticked = [...own.boxes, ...beneath.boxes].filter((box) => box.checked).map((box) => box.value);
    if (ticked.length === 0) throw new Error("tick the changes that were not yours");
    const edit = await call("undo", ticked);
    toast(edit ? `Undid ${count(ticked.length, "change")}, except where a record has been saved again since.` : "Nothing was left to undo.");
    await undone();
  }
  function tickAll() {
    const older = new Set(recent.older);
    for (const box of own.boxes) box.checked ||= !box.disabled && !older.has(box.value);
  }
  return [
    p("These changes stay in force. Tick any that was not yours."),
    recent.older.length > 0 &&
      hint("Some are dated earlier, and only reached this device in that time. Tick all leaves those out, though a thief can set his clock back."),
    own.node,
    beneath.boxes.length > 0 && [
      note("warning", "Undoing those brings back these, by a device that was removed before. Tick any that was not yours either."),
      beneath.node,
    ],
    row(button("Undo the ticked", undo), button("Tick all", tickAll, "quiet")),
  ];
}

/** @param {Unpurged} found */
const doubtsAbout = (found) =>
  [
    found.damaged && "Part of this device's store of erased records is damaged. Another of your devices may have more.",
    found.in_doubt && `${count(found.in_doubt.length, "edit")} that come back may have been made later than their dates say. Check each record.`,
    found.unsure && `This device may lack the last edits of ${count(found.unsure.length, "record")}. Their names end in “(last seen)”.`,
    found.incomplete && `An attachment of ${count(found.incomplete.length, "record")} never reached this device, and stays lost.`,
  ].map((text) => text && note("warning", text));

/** @param {string} about @param {string[]} paths @param {boolean} checked */
function pathsToTick(about, paths, checked) {
  const boxes = paths.map((value) => input({ type: "checkbox", value, checked }));
  return {
    node: paths.length > 0 && [
      p(about),
      h(
        "div",
        "stack changes",
        boxes.map((box) => choice(box, named(box.value))),
      ),
    ],
    ticked: () => boxes.filter((box) => box.checked).map((box) => box.value),
  };
}

/**
 * A record that was made on that device in that time has no earlier state, and may still be the owner's. So the rest are offered too.
 * @param {RecentChanges} recent @param {string} paperKey @param {{passphrase: string, signal: AbortSignal}} given
 */
async function chooseErased(recent, paperKey, { passphrase, signal }) {
  const last = { paperKey, purgedBy: recent.device_ids };
  const earlier = { ...last, since: recent.since, devices: recent.device_ids };
  /** @param {typeof last} how */
  const look = (how) => call("unpurge", { ...how, paths: [], dryRun: true }, { passphrase, signal, onlyLooks: true });
  const [found, all] = [await look(earlier), await look(last)];
  const listed = new Set(found.paths);
  const others = (all.paths ?? []).filter((path) => !listed.has(path));
  if (listed.size + others.length === 0) throw new Error("this device has no erased record to bring back. Another of your devices may have it");
  const before = `These come back as they were before what that device has done since ${new Date(recent.since).toLocaleString()}.`;
  const groups = [
    { how: earlier, ...pathsToTick(before, [...listed], true) },
    { how: last, ...pathsToTick("These come back as they were when erased, with whatever it had put in them.", others, false) },
  ];
  async function run() {
    let back = 0;
    for (const { how, ticked } of groups) {
      const paths = ticked(); // None would mean all.
      if (paths.length) back += (await call("unpurge", { ...how, paths, dryRun: false }, { passphrase })).paths?.length ?? 0;
    }
    toast(`Brought back ${count(back, "record")}. One whose name is taken has a number after it.`);
  }
  ask("Bring these back?", { body: [groups.map((group) => group.node), doubtsAbout({ ...all, ...found })], submit: "Bring back", run });
}

/** @param {RecentChanges} recent */
function bringBack(recent) {
  const key = paperKeyInput();
  ask("Bring back what it erased", {
    body: field("Paper key", key),
    guarded: true,
    submit: "Continue",
    onlyLooks: true,
    run: (given) => chooseErased(recent, key.value.trim(), given),
  });
}

/** @param {RecentChanges} recent */
const purgesToUndo = (recent) => [
  note("warning", "It has erased records, or their history. For 30 days the paper key can bring records back."),
  row(button("Bring them back", () => bringBack(recent))),
];

/** @param {Child} title @param {string[]} devices @param {Child[]} more */
export function showRecentChanges(title, devices, ...more) {
  const periods = Object.entries({ 30: "In the last 30 days", 7: "In the last week", 3: "In the last 3 days", 1: "In the last 24 hours" }).reverse();
  const period = h(
    "select",
    {},
    periods.map(([value, text]) => h("option", { value }, text)),
  );
  const changes = h("div", "stack", hint("Looking…"));
  const load = coalesced(async () => {
    // The daemon's clock decides the longest period, since that must cover every purge that can be undone.
    const from = period.selectedIndex > 0 ? { since: new Date(Date.now() - Number(period.value) * 24 * 3600_000).toISOString() } : {};
    const recent = await call("recent-changes", { devices, ...from });
    const nothing = recent.edits.length + recent.purges.length === 0;
    fill(
      changes,
      nothing && hint("Nothing that has reached this device."),
      recent.purges.length > 0 && purgesToUndo(recent),
      recent.edits.length > 0 && editsToUndo(recent, load),
    );
  });
  period.onchange = load;
  const box = dialog(title);
  box.show(more, field("What it has changed", period), changes, row(button("Close", box.close, "primary")));
  load();
}

/** @param {Named} device */
export const lastChanges = (device) => button("Its last changes", () => showRecentChanges(named(device.name), [device.id]), "quiet");
