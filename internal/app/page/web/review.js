// All that waits for the owner: alarms, questions, conflicts and held edits.

import { call, download } from "./api.js";
import { ask, button, toast } from "./controls.js";
import { badge, h, hint, keep, named, p, row, since } from "./dom.js";
import { deviceCard, findingCard, requestCard, unconfirmedCard } from "./findings.js";
import { absent, fileBox, listedValue, valueBox } from "./secret.js";
import { inQuestion, noticesOf, openFindings } from "./standing.js";
import { attachmentIn, count, label, size } from "./words.js";

/** @param {(to: "Devices" | "Tools") => void} go @returns {View} */
export function reviewView(go) {
  const part = () => h("div", "stack");
  const parts = { findings: part(), devices: part(), requests: part(), unconfirmed: part(), conflicts: part(), held: part() };
  const last = part();
  return {
    node: h("div", "sheet stack", h("h1", {}, "Review"), Object.values(parts), last),
    async refresh(o) {
      const devices = o.devices.map(({ id, name, self, state, renewed, retirement }) => ({ id, name, self, state, renewed, retirement }));
      keep(
        parts.findings,
        openFindings(o).map((finding) => ({ finding, devices })),
        (f) => findingCard(f.finding, f.devices, go),
      );
      keep(parts.devices, inQuestion(o), deviceCard);
      keep(parts.requests, o.requests, requestCard);
      keep(
        parts.unconfirmed,
        (o.unconfirmed ?? []).map((u) => ({ u, notices: noticesOf(u, o).map((f) => f.id) })),
        (it) => unconfirmedCard(it.u, it.notices),
      );
      const { conflicts, more_conflicts, held } = await call("review", {});
      keep(parts.conflicts, conflicts, conflictCard);
      keep(parts.held, held, heldCard);
      const nothing = Object.values(parts).every((node) => node.children.length === 0);
      const more = more_conflicts ? [`${count(more_conflicts, "more conflict")} will show as you settle these.`] : [];
      keep(last, nothing ? ["Nothing needs you. Alarms, conflicts and held edits will show here."] : more, (text) => hint(text));
    },
  };
}

/** @param {Child} title @param {Child[]} body */
const side = (title, ...body) => h("div", "side stack", h("div", "label", title), body);

/** @param {Conflict} c */
function conflictCard(c) {
  /** @param {Value} value */
  const choose = (value) => call("resolve", [{ id: value.id, base: c.version }]).then(() => toast("Settled."));
  const why =
    c.values.length > 1
      ? "These were saved without sight of each other. What you do not keep stays in the history."
      : "Another record has this name too, or this one was edited while another device erased it. Keep it, or delete it under Records.";
  return h(
    "section",
    "card stack conflict",
    row(badge("warning", "conflict"), h("h2", {}, named(c.path), ": ", named(label(c.field)))),
    hint(why),
    h(
      "div",
      "sides",
      c.values.map((v, i) =>
        side([named(v.device), "·", since(v.time), i === 0 && badge("info", "shown now")], listedValue(v), row(button("Keep this", () => choose(v)))),
      ),
    ),
  );
}

/** @param {string[]} ids */
const discard = (ids) =>
  ask(`Discard ${count(ids.length, "held value")}?`, {
    body: p("Your records stay as they are now."),
    submit: "Discard",
    danger: true,
    run: () => call("discard", ids).then(() => toast(`Discarded ${count(ids.length, "held value")}.`)),
  });

/** A held record whose name is in use is listed with its ID after that. @param {Value} v */
const nameOf = (v) => v.path.replace(/~[0-9a-f]{16}~*$/, "");

/** An accepted value replaces only what its author had seen, so it need not be the one in use. @param {string[]} ids @param {Value[]} shown */
async function acceptValues(ids, shown) {
  const numbered = (await call("accept", ids))?.filter((path) => / \(\d+\)$/.test(path) && !shown.some((v) => nameOf(v) === path)) ?? [];
  const names = numbered.length > 0 && [" A record whose name is taken gets a number. Look for ", named(numbered.slice(0, 5).join(", ")), "."];
  const { conflicts, more_conflicts } = await call("review", {});
  if (conflicts?.some((c) => shown.some((v) => nameOf(v) === c.path && v.field === c.field)))
    toast(["Accepted, beside a value that was saved meanwhile. Choose which of them to use.", names], "warning");
  else
    toast(
      [more_conflicts || (conflicts && ids.length > shown.length) ? "Accepted. Some may be among the conflicts." : "Accepted.", names],
      names ? "warning" : "good",
    );
}

/** @param {HeldValue} v */
function inVault(v) {
  const file = v.now_file;
  if (file) return fileBox(`A file of ${size(file.size)}`, () => download(file.name, "attachment", { path: v.path, id: v.record, name: file.name }));
  return v.now ? valueBox(v.now, { path: v.path, record: v.record, field: v.field }) : absent("nothing");
}

/** @param {HeldValue[]} values @param {string} which @param {string} className */
function decide(values, which = "", className = "") {
  const ids = values.map((v) => v.id);
  const edits = values.filter((v) => v.field !== "@purge");
  const accept = () =>
    acceptValues(
      edits.map((v) => v.id),
      edits,
    );
  return row(
    edits.length > 0 && button(`Accept${which}`, accept, className),
    button(`Discard${which}`, () => discard(ids), className),
  );
}

/** Every edit says that its record is in use, and a new one gives its name. Beside other values, those need no words. @param {HeldValue} v */
const goesWithoutSaying = (v) =>
  (v.field === "@state" && v.text === "kept" && !v.trashed) || (v.field === "@path" && (v.text === v.path || !v.record));

/** All that is held of one record, as one decision. @param {HeldValue[]} values */
function heldRecord(values) {
  const telling = values.filter((v) => !goesWithoutSaying(v));
  const name = values.find((v) => v.field === "@path" && !v.record)?.text ?? values.map(nameOf)[0];
  const listed = telling.length ? telling : values;
  /** @param {HeldValue} v */
  const compared = (v) =>
    h(
      "div",
      "sides",
      !!v.record &&
        (!v.field.startsWith("@") || !!attachmentIn(v.field)) &&
        side([named(label(v.field)), v.trashed ? "· in the trash now" : "· in your vault now"], inVault(v)),
      side([named(label(v.field)), "· held ·", since(v.time)], listedValue(v), !!v.record && listed.length > 1 && decide([v], " only this", "quiet")),
    );
  return h(
    "div",
    "stack",
    row(h("h3", {}, named(name ?? "")), !values[0]?.record && badge("info", "a new record")),
    listed.map(compared),
    values.some((v) => v.field === "@purge") && hint("A held erasure cannot be accepted. Discard it, and erase again if you want that."),
    decide(values),
  );
}

/** A purge stands alone, since it is never accepted with anything else. @param {HeldValue[]} values */
function byRecord(values) {
  /** @type {Map<string, HeldValue[]>} */
  const groups = new Map();
  for (const v of values) {
    const key = v.field === "@purge" ? v.id : `/${v.path}`;
    groups.set(key, [...(groups.get(key) ?? []), v]);
  }
  return [...groups.values()];
}

/** @param {HeldOf} held */
function heldCard({ device, shown, edits, purges }) {
  const all = [...(edits ?? []), ...(purges ?? [])];
  const groups = byRecord(shown);
  const acceptAll = () =>
    ask(`Accept ${count(edits?.length ?? 0, "held value")}?`, {
      body: [p("Say no if ", named(device.name), " has been in other hands."), purges && p("Those that erase a record or its history stay held.")],
      submit: "Accept",
      run: () => acceptValues(edits ?? [], shown),
    });
  return h(
    "section",
    "card stack held",
    row(badge("warning", "held"), h("h2", {}, "Edits by ", named(device.name))),
    hint("They have no effect unless you accept them. If that device was removed because it was lost, they may be a thief's."),
    groups.map(heldRecord),
    all.length > shown.length && hint(`${count(all.length - shown.length, "more value")} will show as you settle these.`),
    (groups.length > 1 || all.length > shown.length) &&
      row(
        edits && button("Accept all", acceptAll),
        button("Discard all", () => discard(all)),
      ),
  );
}
