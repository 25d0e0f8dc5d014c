// Removing and approving devices, and giving this one new keys.

import { call, deadline } from "./api.js";
import { ask, button, choice, field, input, paperKeyInput, toast } from "./controls.js";
import { bullets, h, hint, named, note, p } from "./dom.js";
import { showRecentChanges } from "./recent.js";
import { count } from "./words.js";

/** A box to tick for each device. @template {Named} D @param {D[]} devices @param {(d: D) => boolean} ticked @param {(d: D) => string} about */
function ticks(devices, ticked, about) {
  const boxes = devices.map((d) => ({ d, box: input({ type: "checkbox", checked: ticked(d) }) }));
  return {
    nodes: boxes.map(({ d, box }) => choice(box, named(d.name), " ", h("small", {}, d.id.slice(0, 12), about(d)))),
    ids: () => boxes.filter(({ box }) => box.checked).map(({ d }) => d.id),
  };
}

/** @param {RemovalPlan | undefined} plan @param {Named} d */
const getsItsCode = (plan, d) =>
  plan?.host_unknown?.some(({ id }) => id === d.id)
    ? ", which may get its code from it: its host has been removed or paired again"
    : ", which gets its code from it";

/** @param {RemovalPlan | undefined} plan @param {Named} d */
const hosts = (plan, d) => !!plan?.hosted?.some(({ id }) => id === d.id);

/** @param {RemovalPlan | undefined} plan */
const hostsThis = (plan) =>
  plan?.hosts_this &&
  note(
    "alarm",
    "This app may get its code from that device. If so, and it is stolen, remove this one too, on a computer, and do not unlock it again.",
  );

/** @param {string[]} devices */
const tellOfRemoval = (devices) =>
  showRecentChanges(
    "Removed",
    devices,
    bullets([
      "It keeps what it already held. If it was stolen, change those passwords: Records lists them under “Passwords to change”.",
      "Edits of its that arrive from now on are held, and show under Review.",
      "Devices shows which of the others have yet to hear of this. Review asks about any that it had paired.",
      "If it was the computer that made the automatic backups, they have ended. Run “keystead config set backup-folder DIR” on another.",
    ]),
  );

/** @param {Named} device */
export async function remove(device) {
  const [plan, { devices, standing }] = await Promise.all([call("plan-removal", { device: device.id }), call("overview", {})]);
  if (plan.refusal || standing !== "paired") return overrule(device);
  const others = devices.filter((d) => !d.self && d.id !== device.id && d.state === "paired");
  const also = ticks(
    others,
    (d) => hosts(plan, d),
    (d) => (hosts(plan, d) ? getsItsCode(plan, d) : plan.stays?.some(({ id }) => id === d.id) ? ", which was paired through it" : ""),
  );
  const usePaper = () => {
    box.close();
    return overrule(device);
  };
  const box = ask(["Remove ", named(device.name), " for good?"], {
    body: [
      p("It gets no more edits, and would have to be paired again. Edits that are local-only there stay behind."),
      others.length > 0 && [p("Those that are not ticked stay paired. Tick any that is in the wrong hands too."), also.nodes],
      hostsThis(plan),
    ],
    guarded: true,
    submit: "Remove",
    danger: true,
    async run({ passphrase }) {
      const ids = [device.id, ...also.ids()];
      await call("remove", ids, { passphrase });
      tellOfRemoval(ids);
    },
    others: button("Use the paper key", usePaper, "quiet"),
  });
}

/** Has the paper key sign the list of members, which no device off that list can undo. @param {Named} device */
export async function overrule(device) {
  const [plan, { devices }] = await Promise.all([call("plan-removal", { device: device.id }).catch(() => undefined), call("overview", {})]);
  const others = devices.filter((d) => !d.self && d.id !== device.id);
  const held = ticks(
    others,
    (d) => d.state === "paired" && !hosts(plan, d),
    (d) => (hosts(plan, d) ? getsItsCode(plan, d) : `, ${d.renewed ? "old keys" : d.state}`),
  );
  /** @param {string} title @param {List<Named> | undefined} some */
  const listed = (title, some) =>
    !!some?.length && [h("h3", {}, title), bullets(some.map((d) => [named(d.name), " ", h("small", {}, d.id.slice(0, 12))]))];
  async function run() {
    const self = devices.filter((d) => d.self);
    const keep = [...self.map((d) => d.id), ...held.ids()]; // An empty list would mean all that are paired.
    const { roll } = await call("plan-removal", { device: device.id, overrule: true, keep });
    const key = paperKeyInput();
    ask("Sign this list of members?", {
      body: [
        listed("Members", [...self, ...(roll?.members ?? [])]),
        listed("Removed for good", roll?.removed),
        listed("Stay out", roll?.out),
        field("Paper key", key),
      ],
      guarded: true,
      submit: "Sign",
      danger: true,
      run: (given) =>
        call("overrule-device", { device: device.id, paperKey: key.value.trim(), keep }, given).then(() =>
          tellOfRemoval([device.id, ...(roll?.removed ?? []).map((d) => d.id)]),
        ),
    });
  }
  const body = [
    p("The paper key overrules any device, and a thief cannot undo it."),
    others.length > 0 && p("Tick each other device that is in your hands. The rest are removed."),
    held.nodes,
    hostsThis(plan),
  ];
  ask(["Remove ", named(device.name), " with the paper key"], { body, submit: "Continue", run });
}

export const pairAgain = () => button("Pair again", () => dispatchEvent(new Event("rejoin")));

/** @param {Named} device */
export const approve = (device) =>
  ask(["Approve ", named(device.name), "?"], {
    body: p("Say no unless you paired it yourself. Its edits apply, and it can read the whole vault."),
    guarded: true,
    submit: "Approve",
    run: (given) => call("approve-device", device.id, given),
  });

/** @param {RenewalPlan} plan */
const brought = ({ paired, edits, shortfall }) => [
  !!paired?.length && [p("The sync brought these pairings. Remove any device that is not yours."), bullets(paired.map((d) => named(d.name)))],
  !!edits?.length && [
    p(`The sync brought ${count(edits.length, "change")} that this folder lacked. They stay in force, so check that they are yours.`),
    bullets(edits.slice(0, 100).map((e) => [named(e.path), `: ${e.action}, by `, named(e.device)])),
  ],
  shortfall &&
    note(
      "warning",
      `This device may lack some of its own past: ${shortfall}. Those edits will be held, and devices that it has paired since will be suspended.`,
    ),
];

/** A copy signs with the keys that this device had, so only the owner can tell its changes from his own. @param {string[]} oldKeys */
const tellOfCopy = (oldKeys) =>
  showRecentChanges(
    "This device has new keys",
    oldKeys,
    bullets([
      "A copy keeps all that it already held. If someone else has one, change your passwords.",
      "What it has saved is among this device's own changes, below.",
    ]),
  );

export async function renew() {
  const { device, devices } = await call("overview", {});
  const oldKeys = devices.filter((d) => d.self).map((d) => d.id);
  const [exposed, copied] = [input({ type: "radio", name: "why", required: true }), input({ type: "radio", name: "why" })];
  /** @param {{signal: AbortSignal}} given */
  async function run({ signal }) {
    const keepOld = copied.checked;
    // A copy removes nobody, and a sync under the keys that it shares would only raise alarms.
    const plan = !keepOld && (await call("plan-renewal", deadline(), { signal }));
    const anyway = !!plan && !!plan.shortfall;
    const name = input({ required: true, value: keepOld ? `${device}-2` : device });
    ask("Give this device new keys?", {
      body: [
        p("It keeps every record. ", keepOld ? "The original stays paired." : "Its old keys are removed."),
        plan && brought(plan),
        anyway && choice(input({ type: "checkbox", required: true }), "Go on all the same."),
        field("Name of this device", name),
      ],
      guarded: true,
      submit: "Make new keys",
      run: ({ passphrase }) =>
        call("renew", { name: name.value.trim(), passphrase, keepOld, anyway }, { passphrase }).then(() =>
          keepOld ? toast("This device has new keys.") : tellOfCopy(oldKeys),
        ),
    });
  }
  const body = [
    choice(copied, "It was copied from a machine that is still in use."),
    choice(exposed, "Someone else may have a copy of it."),
    hint("If it was only restored from a backup, or moved here, it needs no new keys: sync, and end the alarm under Review."),
  ];
  ask("What happened to this device's folder?", { body, submit: "Continue", onlyLooks: true, run });
}
