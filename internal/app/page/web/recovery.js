// What a recovery asks of the owner. Only he can tell his backup and his devices from a thief's.

import { withoutCommands } from "./advice.js";
import { button, choice, form, input } from "./controls.js";
import { bullets, h, named, note, p } from "./dom.js";
import { panel } from "./screens.js";
import { sentence } from "./words.js";

/** @param {Named} d */
const withID = (d) => [named(d.name), " ", h("small", {}, d.id.slice(0, 12))];

/** @param {Child[]} text */
const mustTick = (...text) => choice(input({ type: "checkbox", required: true }), text);

/** @param {BackupOrigin} origin */
const aboutBackup = ({ Signed, Device, DeviceID, Line, Time, Doubts }) => [
  Signed
    ? [
        p("It was written on ", new Date(Time).toLocaleString(), " by ", named(Device), ", whose ID begins ", h("code", {}, DeviceID.slice(0, 24))),
        p("That device came into the vault through: ", named((Line ?? []).join(", "))),
      ]
    : p("It is of an earlier release, so nothing shows who wrote it."),
  Doubts?.map((d) => note("warning", `It is incomplete. ${sentence(withoutCommands(d.what))}`)),
  mustTick("This is my own backup. No thief can have replaced the file."),
];

/** @param {Roll} roll */
const aboutMembers = ({ members, removed }) => [
  members?.length
    ? [p("These stay paired. If one is not in your hands, cancel, and keep none."), members.map((d) => mustTick("I still have ", withID(d)))]
    : p("This will be the vault's only device."),
  !!removed?.length && [p("These are removed for good:"), bullets(removed.map(withID))],
];

/** @param {StepOf<"recover">} step @param {(yes: boolean) => Promise<unknown>} answer */
export function recoveryQuestion(step, answer) {
  const [title, body, submit] =
    "origin" in step ? ["Is this your backup?", aboutBackup(step.origin), "Use it"] : ["Sign this list of members?", aboutMembers(step.roll), "Sign"];
  return panel(title, form({ body, submit, run: () => answer(true), others: button("Cancel", () => answer(false)) }));
}
