// All that waits for the owner: alarms, questions, conflicts and held edits.

import { call } from "./api.js";
import { ask, button, toast } from "./controls.js";
import { badge, h, hint, keep, named, p, row, since } from "./dom.js";
import { findingCard, requestCard, unconfirmedCard } from "./findings.js";
import { absent, listedValue, valueBox } from "./secret.js";
import { noticesOf, openFindings } from "./standing.js";
import { count, label } from "./words.js";

/** @param {(to: "Devices" | "Tools") => void} go @returns {View} */
export function reviewView(go) {
  const part = () => h("div", "stack");
  const parts = { findings: part(), requests: part(), unconfirmed: part(), conflicts: part(), held: part() };
  const last = part();
  return {
    node: h("div", "sheet stack", h("h1", {}, "Review"), Object.values(parts), last),
    async refresh(o) {
      const devices = o.devices.map(({ id, name, self, state }) => ({ id, name, self, state }));
      keep(
        parts.findings,
        openFindings(o).map((finding) => ({ finding, devices })),
        (f) => findingCard(f.finding, f.devices, go),
      );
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
    run: () => call("discard", ids),
  });

/** An accepted value replaces only what its author had seen, so it need not be the one in use. @param {string[]} ids @param {Value[]} shown */
async function acceptValues(ids, shown) {
  await call("accept", ids);
  const { conflicts, more_conflicts } = await call("review", {});
  if (conflicts?.some((c) => shown.some((v) => v.path === c.path && v.field === c.field)))
    toast("Accepted, beside a value that was saved meanwhile. Choose which of them to use.", "warning");
  else toast(more_conflicts || (conflicts && ids.length > shown.length) ? "Accepted. Some may be among the conflicts." : "Accepted.");
}

/** @param {HeldValue} v */
function heldValue(v) {
  const accept = () => acceptValues([v.id], [v]);
  const erase = () =>
    ask("Erase this record?", { body: p(named(v.path), " and its history are erased on every device."), submit: "Erase", danger: true, run: accept });
  const now = v.now ? valueBox(v.now, { path: v.path, record: v.record, field: v.field }) : absent("nothing");
  return h(
    "div",
    "stack",
    h("h3", {}, named(v.path), ": ", named(label(v.field))),
    h(
      "div",
      "sides",
      !v.field.startsWith("@") && side(v.trashed ? "In the trash now" : "In your vault now", now),
      side(
        ["Held ·", since(v.time)],
        listedValue(v),
        row(
          button("Accept", v.field === "@purge" ? erase : accept),
          button("Discard", () => discard([v.id])),
        ),
      ),
    ),
  );
}

/** @param {HeldOf} held */
function heldCard({ device, shown, edits, purges }) {
  const all = [...(edits ?? []), ...(purges ?? [])];
  const acceptAll = () =>
    ask(`Accept ${count(edits?.length ?? 0, "held value")}?`, {
      body: [
        p("Say no if ", named(device.name), " has been in other hands."),
        purges && p("Those that erase a record stay held. Accept each by itself."),
      ],
      submit: "Accept",
      run: () => acceptValues(edits ?? [], shown),
    });
  return h(
    "section",
    "card stack held",
    row(badge("warning", "held"), h("h2", {}, "Edits by ", named(device.name))),
    hint("They have no effect unless you accept them. If that device was removed because it was lost, they may be a thief's."),
    shown.map(heldValue),
    all.length > shown.length && hint(`${count(all.length - shown.length, "more value")} will show as you settle these.`),
    all.length > 1 &&
      row(
        edits && button("Accept all", acceptAll),
        button("Discard all", () => discard(all)),
      ),
  );
}
