// The devices, how lately each was heard, and what connects them.

import { forTerminal, remedyInWords, withoutCommands } from "./advice.js";
import { call, deadline } from "./api.js";
import { ask, button, tell } from "./controls.js";
import { badge, commands, h, hint, keep, named, note, p, row, since } from "./dom.js";
import { leavingButtons, leavingHints } from "./leaving.js";
import { approve, overrule, pairAgain, remove, renew } from "./membership.js";
import { pair } from "./pair.js";
import { lastChanges } from "./recent.js";
import { connections, peers } from "./standing.js";
import { syncNow } from "./sync.js";
import { hasCommand } from "./where.js";
import { count, sentence } from "./words.js";

async function diagnose() {
  const checks = await call("doctor", deadline());
  const lines = checks
    .toSorted((a, b) => Number(a.ok) - Number(b.ok))
    .map((c) =>
      h(
        "div",
        {},
        row(c.ok ? badge("good", "ok") : badge("alarm", "failed"), h("h3", {}, c.name)),
        hint(withoutCommands(c.detail)),
        !c.ok && (c.hint && !/keystead|--/.test(c.hint) ? p(sentence(c.hint)) : [p(remedyInWords(c.remedy)), forTerminal([c.hint])]),
      ),
    );
  tell("What stands in the way", lines);
}

/** It claims agreement only as of the moment that the device provably spoke. @param {Device} d */
function standing(d) {
  if (d.state === "removed") return badge("info", d.renewed ? "old keys" : "removed");
  if (d.state === "suspended") return badge("alarm", "suspended");
  if (d.self) return null;
  return [
    d.behind > 0 && badge("warning", `lacks ${count(d.behind, "change")}`),
    d.ahead > 0 && badge("warning", `has ${count(d.ahead, "change")} not yet here`),
    d.last_heard && d.behind + d.ahead === 0 && badge(d.current ? "good" : "info", "in step when last heard"),
  ];
}

/** @param {Device} d */
function deviceLine(d) {
  const heard = d.last_heard ? ["Last heard ", since(d.last_heard), d.route !== "none" && ` · route: ${d.route}`] : "Never heard from";
  const removed = d.state === "removed";
  const about = [
    removed ? ["Removed by ", named(d.removed_by)] : !d.self && heard,
    !removed && d.added_by && ["paired by ", named(d.added_by)],
    `ID ${d.id.slice(0, 12)}`,
  ];
  return h(
    "div",
    "line spread device",
    h(
      "div",
      {},
      row(h("h3", {}, named(d.name)), d.self && badge("info", "this device"), standing(d)),
      hint(about.filter(Boolean).map((part, i) => [i > 0 && " · ", part])),
      !d.self &&
        !!d.pending?.length &&
        hint(
          "Not yet known to ",
          d.pending.map((name, i) => [i > 0 && ", ", named(name)]),
        ),
      !removed &&
        d.browser &&
        hint(
          `In a browser${d.browser.origin && `, from ${d.browser.origin}`}. `,
          !d.persistent && "That may clear it at any time, so its copy makes no edit synced.",
        ),
      leavingHints(d),
      d.not_upgraded && hint("It needs a newer Keystead, and hears of no removal until then."),
      d.clock_skew_ns !== 0 && hint(`Its clock is ${d.clock_skew_ns > 0 ? "ahead of" : "behind"} this device's.`),
    ),
    d.self && row(leavingButtons(d), d.state === "paired" ? button("New keys", renew, "quiet") : pairAgain()),
    !d.self &&
      row(
        d.state === "suspended" && button("Approve", () => approve(d)),
        leavingButtons(d),
        removed && !d.renewed && lastChanges(d),
        removed ? button("Use the paper key", () => overrule(d), "quiet") : button("Remove", () => remove(d)),
      ),
  );
}

/** @param {{name: string, since: string, any_version?: boolean}} b */
function browserLine(b) {
  const revoke = () =>
    ask("Shut this browser out?", {
      body: p(named(b.name), " gets no logins until it is allowed anew."),
      submit: "Revoke",
      run: () => call("revoke-browser", b.name),
    });
  return h(
    "div",
    "line spread",
    h("div", {}, h("h3", {}, named(b.name)), hint("Allowed ", since(b.since), b.any_version && ", with an extension of unknown version")),
    button("Revoke", revoke),
  );
}

/** @param {ReturnType<typeof connections>[number]} c */
function connectionLine({ name, up, error }) {
  const why =
    error &&
    h("details", {}, h("summary", {}, up ? "One connection to it has failed" : "It cannot be reached. This device keeps trying"), hint(error));
  return h("div", "line spread", h("div", {}, name, why), badge(up ? "good" : "warning", up ? "up" : "down"));
}

/** @returns {View} */
export function devicesView() {
  const card = () => h("div", "card lined");
  const backups = h("div", {});
  const [notes, devices, fingerprint, browsers, paths, changes] = [h("div", "stack"), card(), h("code"), card(), card(), card()];
  /** @template Item @param {HTMLElement} parent @param {List<Item>} items @param {(item: Item) => HTMLElement} draw @param {string} none */
  const list = (parent, items, draw, none) =>
    items?.length ? keep(parent, items, draw) : keep(parent, [none], (text) => h("div", "line hint", commands(text)));
  return {
    node: h(
      "div",
      "sheet stack",
      h("div", "spread", h("h1", {}, "Devices"), row(button("Sync now", syncNow), button("Pair a device", pair, "primary"))),
      notes,
      h("h2", "unseen", "Your devices"),
      devices,
      backups,
      hint("Devices that are in step show the same words: ", fingerprint),
      hasCommand && [h("h2", {}, "Browsers"), browsers],
      h("div", "spread", h("h2", {}, "Connections"), button("Find what is in the way", diagnose, "quiet")),
      paths,
      h("h2", {}, "Pairings and removals"),
      changes,
    ),
    refresh(o) {
      const alone = peers(o).length === 0 && "If this device is lost, so is the vault. Pair a second one.";
      const unheard = !alone && peers(o).every((d) => !d.last_heard && d.behind) && "No other device has confirmed that it holds the vault.";
      const inBrowsers =
        !!o.in_browsers_only &&
        !o.needs_backup &&
        `The only other copies of ${count(o.in_browsers_only, "edit")} are in browsers, which can lose them.`;
      keep(notes, [alone, unheard, inBrowsers, o.erasing && sentence(withoutCommands(o.erasing.what))].filter(Boolean), (text) =>
        note("warning", text),
      );
      const rank = (/** @type {Device} */ d) => (d.self ? 0 : d.state === "removed" ? 2 : 1);
      keep(
        devices,
        o.devices.toSorted((a, b) => rank(a) - rank(b)),
        deviceLine,
      );
      keep(
        backups,
        o.last_backup ? [{ last: o.last_backup, folder: o.backup_folder ?? "", lacks: o.backup_lacks ?? 0 }] : [],
        ({ last, folder, lacks }) =>
          hint(
            "Last backed up ",
            since(last),
            ", in ",
            named(folder),
            lacks ? `. That backup lacks ${lacks} ${lacks === 1 ? "edit" : "edits"}.` : "",
          ),
      );
      keep(fingerprint, [o.fingerprint], (words) => h("span", {}, words));
      list(browsers, o.browsers, browserLine, o.browsers_fault || "None fills in your logins. To set that up, run `keystead browser install`.");
      list(paths, connections(o), connectionLine, "None at the moment.");
      list(
        changes,
        o.changes?.filter((f) => f.remedy !== "note-signer") ?? [],
        (f) => h("div", "line spread", h("span", {}, f.what), hint("heard ", since(f.last))),
        "None yet.",
      );
    },
  };
}
