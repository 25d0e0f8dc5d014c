// Renaming a device, retiring this one, and confirming that another was retired.

import { call, deadline, hasCode } from "./api.js";
import { ask, button, explain, field, input, toast } from "./controls.js";
import { badge, h, hint, named, p, row } from "./dom.js";
import { noteRetired } from "./extras.js";
import { remove } from "./membership.js";

/** @param {Named} device */
function rename(device) {
  const name = input({ required: true, value: device.name });
  ask(["Rename ", named(device.name), "?"], {
    body: [field("New name", name), hint("Each of your other devices will ask whether this was you.")],
    guarded: true,
    submit: "Rename",
    run: (given) => call("rename-device", { from: device.id, to: name.value.trim() }, given),
  });
}

/** What stands in the way, for each code. @type {[string, string][]} */
const refusals = [
  ["retiring", "No other device has taken over yet. Unlock one that is no browser, let it sync, and try again. Until then this one saves nothing."],
  ["local-only", "Some edits are on no other device, or only in browsers. Let a computer sync, and try again."],
  ["in-doubt", "This device may lack something, or has held edits. Sync, look at Review, and try again."],
  ["sole-purges", "This device may be the only one that can undo a recent purge. That ends 30 days after it, or with `keystead purge --now`."],
];

export function retire() {
  ask("Retire this device?", {
    body: [
      p("Once another device has all that this one holds, this one leaves the vault for good, and its copy is erased."),
      hint("That device must be unlocked, and be no browser. Afterwards, confirm this under Review on each of the others."),
    ],
    guarded: true,
    submit: "Retire",
    danger: true,
    // The screen changes as the vault goes, so the work must outlast both this dialog and that.
    async run({ passphrase }) {
      toast("Waiting for another device to take over.", "warning");
      call("retire", deadline(), { passphrase, signal: new AbortController().signal }).then(
        (heir) => {
          noteRetired();
          toast(["Retired: ", named(heir.name), " has taken over. Wipe this machine before you part with it."], "warning").classList.add("lasting");
        },
        (error) => toast(refusals.find(([code]) => hasCode(error, code))?.[1] ?? explain(error), "alarm"),
      );
    },
  });
}

export const stay = () => call("cancel-retiring", {}).then(() => toast("This device stays, unless its removal is signed already."));

/** @param {Named} device */
const confirm = (device) =>
  ask(["Did you retire ", named(device.name), " yourself?"], {
    body: p("Its passwords then no longer count as exposed, on this device. Say no if it was ever in other hands."),
    guarded: true,
    submit: "Confirm",
    run: (given) => call("confirm-retirement", device.id, given).then(() => toast("Confirmed on this device.")),
  });

/** @param {Named} device */
const answers = (device) => [button("I retired it", () => confirm(device)), button("It is lost", () => remove(device))];

/** @param {Unconfirmed} u a removal that its device had asked for */
export const retiredCard = (u) =>
  h(
    "section",
    "card stack",
    row(badge("warning", "to confirm"), h("h2", {}, "Was this your doing?")),
    p(u.what),
    hint("A thief could have asked too, so it counts as lost until you say."),
    row(u.removes.map(answers)),
  );

/** @param {Device} d */
export const leavingButtons = (d) => [
  d.state === "paired" && button("Rename", () => rename(d), "quiet"),
  d.self && (d.state === "paired" || !!d.retirement) && button("Retire", retire, "quiet"),
  d.self && d.retirement === "asked" && button("Stay", stay),
  !d.self && d.retirement === "unconfirmed" && answers(d),
];

/** @param {Device} d */
export const leavingHints = (d) => [
  d.names_in_doubt &&
    hint(
      "Renamed by another device, so go by its ID. It has been called ",
      d.names_in_doubt.map((name, i) => [i > 0 && ", ", named(name)]),
    ),
  d.retirement === "asked" && hint("It has asked to be retired, and waits for an unlocked computer to take over."),
  d.retirement === "confirmed" && hint("You have retired it."),
];
