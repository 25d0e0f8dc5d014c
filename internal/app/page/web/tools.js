// Moving in and out, backups, and the server list.

import { withoutCommands } from "./advice.js";
import { call, download, hasCode } from "./api.js";
import { ask, button, field, input, passwordInput, tell } from "./controls.js";
import { bullets, fill, h, named, note, p, row } from "./dom.js";
import { confirmBackup, doubtBackup } from "./download.js";
import { otherTools } from "./extras.js";
import { readChosen, sameBytes } from "./files.js";
import { changeServers } from "./servers.js";
import { weakWarning } from "./strength.js";
import { hasCommand } from "./where.js";
import { count, sentence } from "./words.js";

/** @param {List<string>} warnings */
const warned = (warnings) => !!warnings?.length && note("warning", bullets(warnings.map(withoutCommands).map(sentence)));

/** @param {Uint8Array} bytes */
const base64 = (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));

/** @param {Imported} plan */
function previewOf(plan) {
  const counts = [
    `${count(plan.added, "record")} to add`,
    plan.renamed > 0 && `${plan.renamed} of them with a number after the name, since that is taken`,
    plan.updated && [`${count(plan.updated.length, "record")} to update from an earlier import: `, named(plan.updated.join(", "))],
    plan.duplicates > 0 && `${plan.duplicates} already in the vault`,
  ];
  return [bullets(counts.filter(Boolean)), warned(plan.warnings)];
}

const larger = hasCommand ? "The command keystead import takes more" : "Keystead on a computer takes more";

export function importFile() {
  const [chosen, password, keyFile] = [input({ type: "file", required: true }), passwordInput(false), input({ type: "file" })];
  const read = () => readChosen(chosen, 256, `. ${larger}`);
  /** @param {{signal: AbortSignal}} given */
  async function run({ signal }) {
    let [file, key] = [await read(), await readChosen(keyFile, 10, ` as the key file. ${larger}`)];
    const secrets = { password: password.value, key_file: key ? base64(key) : null };
    const plan = await call("import", { ...secrets, dry_run: true }, { file, signal, onlyLooks: true }).catch((error) => {
      throw hasCode(error, "passphrase") ? new Error("the file is encrypted, and its password or key file is missing or wrong") : error;
    });
    const preview = h("div", "stack", previewOf(plan));
    async function add() {
      const now = await read();
      if (!sameBytes(now, file)) {
        fill(preview, previewOf(await call("import", { ...secrets, dry_run: true }, { file: now, onlyLooks: true })));
        file = now;
        throw new Error("the file has changed, so nothing was imported. The preview is now of the new file: press Import if it is right");
      }
      const done = await call("import", { ...secrets, dry_run: false }, { file });
      tell(
        `Added ${count(done.added, "record")}${done.updated ? `, and updated ${done.updated.length}` : ""}`,
        warned(done.warnings),
        p("If the file is not encrypted, delete it: it has all those passwords."),
      );
    }
    // The file's box comes along, since Chromium reads a file that has been mended only once it is chosen again.
    ask(`Import from ${plan.format}?`, { body: [preview, field("File", chosen)], submit: "Import", run: add });
  }
  const body = [field("File", chosen), field("Its password, if it has one", password), field("Its key file, if it has one", keyFile)];
  ask("Import a file", { body, submit: "Continue", onlyLooks: true, run });
}

/** Asks for an encrypted file's password, which is not needed while it is disabled. */
function filePassword() {
  const [password, repeated] = [passwordInput(), passwordInput()];
  const node = h("fieldset", "stack", field("Password for the file", password), weakWarning(password), field("That password again", repeated));
  function read() {
    if (!node.disabled && password.value !== repeated.value) throw new Error("the file's two passwords differ");
    return node.disabled ? "" : password.value;
  }
  return { node, read };
}

/** Shows what a file will lack, and then saves it. @param {string} name @param {string} format @param {string} password @param {{passphrase: string, signal: AbortSignal}} given */
async function offerExport(name, format, password, given) {
  const asked = { format, password, skip_missing: true };
  const plan = await call("export", { ...asked, dry_run: true }, given);
  const save = () => download(name, "export", { ...asked, dry_run: false, warned: plan.warnings ?? [] }, { passphrase: given.passphrase });
  ask(`Export ${count(plan.records, "record")}?`, { body: warned(plan.warnings), submit: "Save the file", run: save });
}

function exportFile() {
  const formats = Object.entries({ kdbx: "KeePass (KDBX), encrypted", json: "JSON, not encrypted" });
  const format = h(
    "select",
    {},
    formats.map(([value, text]) => h("option", { value }, text)),
  );
  const password = filePassword();
  format.onchange = () => {
    password.node.hidden = password.node.disabled = format.value !== "kdbx";
  };
  ask("Export", {
    body: [field("Format", format), password.node],
    guarded: true,
    submit: "Continue",
    onlyLooks: true,
    run: (given) => offerExport(`keystead-export.${format.value}`, format.value, password.read(), given),
  });
}

function autofillCopy() {
  const password = filePassword();
  const how = p("Open the file in a KeePass app, such as KeePassium or Strongbox, and choose that app for autofill in the phone's settings.");
  ask("Autofill copy", {
    body: [how, password.node],
    guarded: true,
    submit: "Continue",
    onlyLooks: true,
    run: (given) => offerExport("keystead-autofill.kdbx", "autofill-copy", password.read(), given),
  });
}

/** @param {() => unknown} saved since a backup changes no record, and so brings no news */
async function backup(saved) {
  const o = await call("overview", {});
  const began = new Date().toISOString();
  const name = `keystead-${began.slice(0, 10)}.backup`;
  const isDoubted = doubtBackup(o);
  await download(name, "backup", began);
  saved();
  const id = o.devices.find((d) => d.self)?.id.slice(0, 24);
  const lacks = await call("backup-lacks", began);
  function confirm() {
    confirmBackup();
    fill(question, p("The backup counts."));
    saved();
  }
  const question = h("div", "stack", p("Look for ", h("code", {}, name), " among your downloads."), row(button("I have the file", confirm)));
  tell(
    "Your browser is saving the backup",
    isDoubted && !lacks && question,
    lacks && note("warning", `${sentence(lacks)} Keep your last one, sync, and back up again.`),
    // Until a new pairing is complete, the folder's earlier keys sign.
    !o.joining && [
      p("Note this device's ID beside your paper key. A recovery asks for it, to tell your backup from a thief's."),
      h("code", "invitation", id),
    ],
    hasCommand
      ? [
          p("If you ever lose all your devices, install Keystead on a new one and run this there. It asks for your paper key."),
          h("code", "invitation", `keystead recover --backup ${name} --signer ${o.joining ? "ID" : id}`),
        ]
      : p("Keep the file away from this device. If you ever lose them all, Keystead on a new one recovers the vault from it, with your paper key."),
  );
}

/** @param {string} title @param {string} text @param {() => unknown} work */
const tool = (title, text, work) => button([h("strong", {}, title), " ", h("span", "hint", text)], work, "option");

/** @param {() => unknown} refreshPage @returns {View} */
export const toolsView = (refreshPage) => ({
  node: h(
    "div",
    "sheet stack",
    h("h1", {}, "Tools"),
    h(
      "div",
      "stack",
      tool("Import", "From Bitwarden, 1Password, KeePass, a browser and others. You see first what it would add or update.", importFile),
      tool("Export", "Every record, for another program.", exportFile),
      tool("Autofill copy", "Your logins and one-time codes, for an app that fills them in on an iPhone.", autofillCopy),
      tool("Back up", "The whole vault, in a file that only your paper key opens.", () => backup(refreshPage)),
      tool("Change servers", "They carry encrypted edits between networks, and keep them for devices that are away.", changeServers),
      tool("Follow a new paper key", "If you have replaced it on another device.", () => dispatchEvent(new Event("follow"))),
      otherTools().map(({ title, text, work }) => tool(title, text, work)),
    ),
  ),
  refresh() {},
});
