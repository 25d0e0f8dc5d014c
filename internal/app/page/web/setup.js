// Making a vault, joining one, or taking one back.

import { call, cancelCalls, hasCode } from "./api.js";
import { whenHidden } from "./concealing.js";
import { button, choice, field, form, input, paperKeyInput, passwordInput, toast } from "./controls.js";
import { fill, h, hint, note, p, row } from "./dom.js";
import { beforeSetup, hasLostVault, otherCodeEntry } from "./extras.js";
import { readChosen, readServerList } from "./files.js";
import { recoveryQuestion } from "./recovery.js";
import { panel } from "./screens.js";
import { weakWarning } from "./strength.js";
import { hasCommand } from "./where.js";
import { count, nameTaken } from "./words.js";

/** @typedef {(screen: HTMLElement) => void} Go */

const afterALoss =
  "There was a vault here, and the browser has cleared its storage or found it damaged. Edits that had not left this device are lost. " +
  "Remove this device on another, and join again. If it was the only one, recover from a backup.";

/** @param {"new" | "rejoin" | "follow" | "recover"} why @param {() => void} done */
export function setupScreen(why, done) {
  const node = h("div");
  /** @type {Go} */
  const go = (screen) => {
    fill(node, screen);
    screen.querySelector("input")?.focus();
  };
  /** @param {string} title @param {string} text @param {typeof createScreen} screen */
  const option = (title, text, screen) => button([h("strong", {}, title), hint(text)], () => go(screen(go, done, () => go(welcome))), "option");
  /** @type {HTMLElement} */
  const welcome = panel(
    hasLostVault() ? "This browser has lost its vault" : "Welcome",
    hasLostVault() ? note("alarm", afterALoss) : p("Keystead keeps your passwords the same on all your devices. No server can read or change them."),
    option("Make a new vault", "This is my first device.", createScreen),
    option("Join my vault", "Another of my devices has it already.", joinScreen),
    option("Recover from a backup", "I have the file and my paper key.", recoverScreen),
    beforeSetup(),
  );
  go(why === "new" ? welcome : why === "recover" ? recoverScreen(go, done, done, true) : joinScreen(go, done, done, true, why === "follow"));
  return node;
}

/** @param {boolean} again @param {boolean} asksForServers */
function deviceFields(again, asksForServers = true) {
  const name = input({ required: true, placeholder: hasCommand ? "laptop" : "phone" });
  const [passphrase, repeated] = [passwordInput(), passwordInput()];
  const servers = input({ type: "file" });
  const help = again ? "The one that this device has had." : "It unlocks this device alone. Five or more random words make a good one.";
  const withNone = hasCommand ? "A vault with none syncs on the local network." : "A browser syncs only through them. A code names its own.";
  return {
    nodes: [
      field("Name of this device", name),
      field("Passphrase", passphrase, help),
      !again && [weakWarning(passphrase), field("Passphrase again", repeated)],
      asksForServers && field("Server list (optional)", servers, `Servers carry encrypted edits between networks. ${withNone}`),
    ],
    async read() {
      if (!again && passphrase.value !== repeated.value) throw new Error("the two passphrases differ");
      return { device: { name: name.value.trim(), passphrase: passphrase.value }, file: await readServerList(servers) };
    },
  };
}

/** A form that comes back, as it was filled in, if its work fails. @param {Go} go @param {string} title @param {import("./controls.js").Form} options */
function firstStep(go, title, options) {
  const run = async () => {
    try {
      await options.run();
    } catch (error) {
      go(screen);
      throw error;
    }
  };
  const screen = panel(title, form({ ...options, run }));
  return screen;
}

/** @param {Go} go @param {() => void} done @param {() => void} back */
function createScreen(go, done, back) {
  const fields = deviceFields(false);
  const run = async () => {
    const { device, file } = await fields.read();
    /** @type {Promise<unknown>} */
    const made = call("create", device, {
      file,
      onStep: ({ question, paper_key }) => showPaperKey(go, paper_key.split("-"), () => call("answer", { question, yes: true }).then(() => made)),
    });
    await made.then(done);
  };
  return firstStep(go, "Make a new vault", { body: fields.nodes, submit: "Continue", run, others: button("Back", back) });
}

/** @param {Go} go @param {string[]} words @param {() => Promise<unknown>} written */
function showPaperKey(go, words, written) {
  const list = h("ol", "paper-key");
  const again = row(button("Show the words", () => showWords(true)));
  /** @param {boolean} shown */
  function showWords(shown) {
    fill(list, shown && words.map((word) => h("li", {}, word)));
    again.hidden = shown;
  }
  showWords(true);
  whenHidden(list, () => showWords(false));
  const key = panel(
    "Write down your paper key",
    p("These words take your vault back if a passphrase is forgotten or a device is stolen. They are shown only now."),
    list,
    again,
    note("warning", "Whoever has them can take over the vault. Keep them on paper, away from your devices."),
    row(
      button("I have written them down", () => go(check), "primary"),
      button("Cancel", cancelCalls),
    ),
  );
  const third = Math.floor(words.length / 3);
  const asked = [0, 1, 2].map((part) => ({ at: part * third + Math.floor(Math.random() * third), typed: input({ required: true }) }));
  const run = () => {
    const wrong = asked.find(({ at, typed }) => typed.value.trim().toLowerCase() !== words[at]);
    if (wrong) throw new Error(`word ${wrong.at + 1} is not right. Compare your paper with the key`);
    return written();
  };
  const body = [p("Type these three words from your paper."), asked.map(({ at, typed }) => field(`Word ${at + 1}`, typed))];
  /** @type {HTMLElement} */
  const check = panel("Check your paper", form({ body, submit: "Make the vault", run, others: button("Show the key again", () => go(key)) }));
  go(key);
}

const cancelled = "you cancelled the pairing. If the other device had just confirmed it, remove this one there";
const pairedInPart =
  "This device was paired before the transfer stopped. The rest of the vault comes as it syncs. If you do not want that, remove it on another device.";
const givesAll = "Use only a code from your own device, which has the new paper key's vault. That device gets all that this one holds.";

/** @param {Go} go @param {() => void} done @param {() => void} back */
function joinScreen(go, done, back, again = false, follow = false) {
  const fields = deviceFields(again);
  const code = input({ required: true });
  const leaveUnread = input({ type: "checkbox" });
  const progress = h("div", { className: "stack", role: "status" });
  let stop = "";
  /** @param {StepOf<"join">} step */
  function onStep(step) {
    if ("question" in step) stop = step.question;
    else
      fill(
        progress,
        p("The other device must show this check code. Confirm it there."),
        h("div", "check", step.check),
        hint(step.missing ? `${count(step.missing, "piece")} to come…` : "Waiting for the other device…"),
      );
  }
  // The call goes on, to say how far the pairing had come.
  const cancel = () => stop && call("answer", { question: stop, yes: false }).catch(() => {});
  const run = async () => {
    const { device, file } = await fields.read();
    fill(progress, hint("Looking for the other device…"));
    go(panel("Pairing", progress, row(button("Cancel", cancel))));
    const asked = { ...device, code: code.value, follow, leave_unread: leaveUnread.checked };
    const { incomplete } = await call("join", asked, { file, onStep }).catch((error) => {
      throw hasCode(error, "name-taken") ? new Error(nameTaken) : hasCode(error, "canceled") ? new Error(cancelled) : error;
    });
    if (incomplete) toast(pairedInPart, "warning").classList.add("lasting");
    done();
  };
  const body = [field("Code", code, "On the other device, choose Devices and then Pair a device."), otherCodeEntry(code), fields.nodes];
  const title = follow ? "Follow a new paper key" : again ? "Pair this device again" : "Join my vault";
  const anyway = follow && choice(leaveUnread, "My earlier mailboxes are gone for good. Do without any edit that only they have.");
  return firstStep(go, title, { body: [follow && note("warning", givesAll), body, anyway], submit: "Join", run, others: button("Back", back) });
}

/** @param {Go} go @param {() => void} done @param {() => void} back @param {boolean} ownCopy whether it starts from this device's copy */
function recoverScreen(go, done, back, ownCopy = false) {
  const fields = deviceFields(false, false);
  const [backup, signer, key] = [input({ type: "file", required: true }), input(), paperKeyInput()];
  const keepOthers = input({ type: "checkbox", checked: ownCopy });
  const working = () => go(panel("Recovering…", hint("This may take a minute.")));
  const run = async () => {
    const [{ device }, file] = [await fields.read(), await readChosen(backup, 1024)];
    const asked = { ...device, paperKey: key.value.trim(), fromBackup: !ownCopy, keepOthers: keepOthers.checked, signer: signer.value.trim() };
    working();
    /** @param {StepOf<"recover">} step */
    const onStep = (step) =>
      go(
        recoveryQuestion(step, (yes) => {
          working();
          return call("answer", { question: step.question, yes });
        }),
      );
    await call("recover", asked, { file, onStep }).then(done);
  };
  const body = [
    !ownCopy && [field("Backup", backup), field("Signer's ID", signer, "You were shown it when you backed up. It refuses a thief's backup.")],
    field("Paper key", key),
    fields.nodes,
    choice(keepOthers, "Keep my other devices paired. Otherwise all of them are removed."),
  ];
  return firstStep(go, "Recover the vault", { body, submit: "Continue", run, others: button("Back", back) });
}
