// Alarms and questions, each with what is safe and a button for the next step.

import { forTerminal, remedyInWords } from "./advice.js";
import { call, download } from "./api.js";
import { ask, button, toast } from "./controls.js";
import { badge, h, hint, named, note, p, row, since } from "./dom.js";
import { retire, retiredCard } from "./leaving.js";
import { approve, overrule, pairAgain, remove, renew } from "./membership.js";
import { lastChanges } from "./recent.js";
import { syncNow } from "./sync.js";
import { sentence } from "./words.js";

const titles = new Map([
  ["equivocation", "One device has two histories"],
  ["server-fault", "A server has lied"],
  ["server-reset", "A server has lost data"],
  ["server-refusal", "A server refuses data"],
  ["stale", "A device has been silent"],
  ["copied", "A device runs as several copies"],
  ["contested", "Your devices disagree about a removal"],
  ["disputed", "A device's summary is wrong"],
  ["cut-edit", "Part of an edit is missing"],
  ["restored", "This device was restored or copied"],
  ["removed", "This device is no longer paired"],
  ["outdated", "A device needs a newer Keystead"],
  ["membership", "Was this you?"],
]);

/** @typedef {Pick<Device, "id" | "name" | "self" | "state" | "renewed" | "retirement">} Member */

/** The next step in words, and its buttons. @param {Finding} f @param {Member[]} devices @param {(to: "Devices" | "Tools") => void} go @returns {[Child, ...Child[]]} */
function nextStep(f, devices, go) {
  const those = (f.device_ids ?? []).flatMap((id) => devices.filter((d) => d.id === id));
  const first = those.filter((d) => d.id === f.device_ids?.[0]);
  /** @param {Member[]} some */
  const removals = (some) => some.map((d) => !d.self && d.state !== "removed" && button(["Remove ", named(d.name)], () => remove(d)));
  const renewal = button("Give this device new keys", renew);
  if (f.kind === "removed" && first[0]?.retirement) return ["Its copy of the vault is still here.", button("Finish retiring", retire, "primary")];
  if (f.kind === "equivocation")
    return first[0]?.self
      ? ["If you restored this device, say that it was you. If it is a copy, give it new keys. If neither, remove it on another device.", renewal]
      : [
          "If you restored that device, say that it was you. If you copied it, give the copy new keys on its own page. If neither, remove it.",
          removals(first),
        ];
  switch (f.remedy) {
    case "sync":
      if (f.kind === "restored")
        return ["Switch on another of your devices, and sync. This one needs no new keys.", button("Sync now", syncNow, "primary")];
      if (f.kind === "removed") return ["Sync, and then approve this device under Devices on a paired one.", button("Sync now", syncNow, "primary")];
      if (f.kind === "contested")
        return [
          "Sync every device. Then bring back what was erased, with the paper key, and look at the held edits.",
          button("Sync now", syncNow, "primary"),
          those.map(lastChanges),
        ];
      if (f.kind !== "stale") return [remedyInWords(f.remedy), button("Sync now", syncNow, "primary")];
      return ["Switch that device on and let it sync. If it is gone for good, remove it.", button("Sync now", syncNow, "primary"), removals(first)];
    case "acknowledge":
      if (f.kind === "restored")
        return [
          "Check that nothing is missing, and end this alarm. Only if a copy of this device is in use, or in other hands, does it need New keys, under Devices.",
        ];
      if (f.kind === "server-reset") return ["Nothing. You can dismiss this."];
      return ["Look at what that device has changed, and undo what was not yours. Then end this alarm.", those.slice(-1).map(lastChanges)];
    case "renew":
      return ["Give the copy new keys. If this is the original, do that on the copy's own page.", renewal];
    case "renew-or-remove":
      if (first[0]?.self) return ["If you copied this device, give the copy new keys. If not, remove it on another device.", renewal];
      return ["If you copied that device, give the copy new keys on its own page. If not, remove it.", removals(first)];
    case "remove-again":
      return ["If you had removed that device, remove it again. If not, dismiss this.", removals(first)];
    case "confirm-or-remove":
      return ["If it was not you, remove the device that did it, and any that it has paired.", removals(those)];
    case "review-held":
      return ["Remove that device unless it is in your hands. Then look at any held edits.", removals(first)];
    case "recover":
      return ["If one of your devices is in other hands, remove it with the paper key.", button("See the devices", () => go("Devices"), "primary")];
    case "join":
      return [
        "See who removed it. If that was you, pair it again. If not, remove that device with the paper key.",
        button("See the devices", () => go("Devices"), "primary"),
        pairAgain(),
      ];
    case "send-proof":
      return ["Send the proof to whoever publishes your server list. It holds no secret."];
    case "change-servers":
      if (f.kind === "membership") return ["If you want the other list, set it again.", button("Change the servers", () => go("Tools"))];
      return ["If it lasts, ask its operator for more room, or use another server list.", button("Change the servers", () => go("Tools"))];
    case "upgrade":
      if (those.length > 1) return ["Update Keystead on this device. If the other is not in your hands, remove it.", removals(those.slice(1))];
      return ["Update Keystead on that device, and let it sync. If it is gone, remove it.", removals(first)];
    default:
      return [f.remedy ? remedyInWords(f.remedy) : "Nothing. You can dismiss this."];
  }
}

/** @param {Finding} f @param {Member[]} devices @param {(to: "Devices" | "Tools") => void} go */
export function findingCard(f, devices, go) {
  const [next, ...buttons] = nextStep(f, devices, go);
  const acknowledge = () => call("acknowledge", f.id);
  const dismiss = () =>
    ask("Dismiss this alarm?", { body: p("That mends nothing. It shows again only if it happens again."), submit: "Dismiss", run: acknowledge });
  const ofSigner = f.remedy === "note-signer";
  function ending() {
    if (ofSigner) return button("I have written it down", acknowledge, "primary");
    if (f.kind === "membership" || f.kind === "equivocation") {
      const isDealtWith = devices.some((d) => d.id === f.device_ids?.[0] && d.state === "removed" && !d.renewed);
      return [button("It was me", acknowledge), isDealtWith && button("It was not, and I have removed that device", acknowledge)];
    }
    if (f.severity !== "alarm") return button("Dismiss", acknowledge);
    return f.remedy === "acknowledge" ? button("End this alarm", acknowledge, "primary") : button("Dismiss", dismiss);
  }
  return h(
    "section",
    `card stack finding ${f.severity}`,
    row(
      badge(f.severity, f.severity === "info" ? "notice" : f.severity),
      h("h2", {}, ofSigner ? "An ID to write down" : (titles.get(f.kind) ?? f.kind)),
      hint(since(f.last)),
    ),
    p(f.what),
    h(
      "dl",
      {},
      h("dt", {}, "What is safe"),
      h("dd", {}, f.safe.replace("Reads exit 7 until", "Records are marked as in doubt until")),
      h("dt", {}, "Next step"),
      h("dd", {}, next),
    ),
    row(buttons, f.has_proof && button("Save the proof", () => download("keystead-proof.txt", "proof", f.id)), ending()),
    forTerminal([f.next]),
  );
}

/** @param {Unconfirmed} u @param {string[]} notices the findings for which it stands */
export function unconfirmedCard(u, notices) {
  if (u.retired) return retiredCard(u);
  /** @param {{passphrase: string}} given */
  async function run(given) {
    await call("confirm-removal", u.id, given);
    for (const id of notices) await call("acknowledge", id);
    toast("Confirmed on this device.");
  }
  const confirm = () =>
    ask("Confirm this?", {
      body: [p(u.what), p("This device may then erase old and purged values.")],
      guarded: true,
      submit: "Confirm",
      run,
    });
  return h(
    "section",
    "card stack",
    row(badge("warning", "to confirm"), h("h2", {}, "Was this your doing?")),
    p(u.what),
    u.signer_out && note("warning", "The device that did it has itself been removed or suspended, as a thief's would be."),
    hint("It is in force. But a thief could have done it, so this device erases nothing until you say."),
    row(
      button("Yes, it was", confirm),
      button("No, use the paper key", () => overrule(u.signer)),
    ),
  );
}

/** @param {Doubt} doubt about whether a device is the owner's */
export function deviceCard({ what, device = "", device_id = "" }) {
  const which = { id: device_id, name: device };
  return h(
    "section",
    "card stack",
    row(badge("warning", "to confirm"), h("h2", {}, "Is ", named(device), " in your hands?")),
    p(what),
    hint(`Its own page shows the ID ${device_id.slice(0, 12)} under Devices. A thief can give his machine any name.`),
    row(
      button("Yes, it is mine", () => approve(which)),
      button("No, remove it", () => remove(which)),
    ),
  );
}

/** @param {Approval} request */
export function requestCard(request) {
  const id = request.ID;
  const warning = request.What
    ? "Allow it only if you have just asked that site for this."
    : "Allow it only if you have just clicked Connect in the extension. It can then read your logins while the vault is unlocked.";
  const caution = () => !!request.Caution && note("warning", sentence(request.Caution));
  const who = () => (request.What ? "A browser" : named(request.Name));
  const title = () => (request.What ? ["Let it ", request.What, "?"] : ["Allow ", who(), "?"]);
  const allow = (path = "") =>
    ask(title(), { body: [p(warning), caution()], guarded: true, submit: "Allow", run: (given) => call("allow", { id, path }, given) });
  const options = (request.Options ?? []).map((o) =>
    row(
      button(o.Doubt ? "Use anyway" : "Use", () => allow(o.Path)),
      named(o.Path),
      hint(named(o.User)),
      o.Doubt && badge("warning", o.Doubt),
    ),
  );
  return h(
    "section",
    "card stack",
    row(badge("info", request.Kind), h("h2", {}, who(), " asks to ", request.What || "connect"), hint(since(request.Since))),
    hint(warning),
    caution(),
    request.Saves && p("It becomes ", named(request.Saves), ". While that is local-only, keep another way to sign in."),
    options,
    row(
      options.length === 0 && button("Allow", () => allow()),
      button("Refuse", () => call("refuse", { id })),
    ),
  );
}
