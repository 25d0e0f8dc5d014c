// Inviting a new device.

import { call, hasCode } from "./api.js";
import { askPassphrase, button, dialog, form, stakes, toast } from "./controls.js";
import { drawing, h, hint, named, note, p, row } from "./dom.js";
import { remove } from "./membership.js";
import { copyTyped } from "./secret.js";
import { nameTaken } from "./words.js";

/** @param {boolean[][]} dots */
const qrCode = (dots) => drawing("qr", dots.length, dots.flatMap((line, y) => line.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : ""))).join(""));

/** Closing the dialog withdraws the code. */
export function pair() {
  const box = dialog("Pair a device");
  const cancel = () => button("Cancel", box.close);
  function stopWaiting() {
    box.close();
    toast("That device may be paired already. If Devices lists it and you do not want it, remove it.", "warning");
  }

  /** @param {string} question @param {Newcomer} n */
  function confirm(question, n) {
    /** @param {boolean} yes */
    const answer = (yes) => {
      box.stake = () => (yes ? stakes.running : "");
      box.show(yes ? [hint("Sending the vault…"), row(button("Stop waiting", stopWaiting))] : hint("Refusing…"));
      return call("answer", { question, yes });
    };
    box.show(
      p(named(n.name), " asks to join. Does it show the same check code?"),
      h("div", "check", n.check),
      n.browser && note("warning", p("It lives in a browser. ", n.browser.caution)),
      n.returning && p("Its folder has been in this vault before, and brings any edits that the vault lacks."),
      n.was?.map((d) =>
        note("warning", p("Its folder was ", named(d.name), ", which stays paired. Remove that afterwards, unless another machine still uses it.")),
      ),
      n.removed?.map((name) =>
        note("warning", p("Its folder had removed ", named(name), ". That device stays paired, and can read what the folder brings.")),
      ),
      row(
        button("Yes, pair it", () => answer(true), "primary"),
        button("No", () => answer(false)),
      ),
    );
  }

  /** @param {StepOf<"invite">} step */
  function onStep(step) {
    if ("question" in step) return confirm(step.question, step.newcomer);
    box.show(
      p("On the new device, choose Join my vault and give it this code. Show it to nobody else."),
      qrCode(step.qr),
      h("code", "invitation", step.code),
      hint(
        "It works once, for ten minutes. ",
        step.code.includes("@") ? "On the same network, the words before the @ are enough." : "Both devices must be on the same network.",
      ),
      row(
        button("Copy the code", () => copyTyped(step.code, "the code")),
        cancel(),
      ),
    );
  }

  /** @param {Named} d */
  function mayBeGone(d) {
    const removeIt = () => {
      box.close();
      return remove(d);
    };
    return [
      p("If it takes the place of ", named(d.name), ", whose browser has cleared its storage, remove that."),
      row(button(["Remove ", named(d.name)], removeIt)),
    ];
  }

  const passphrase = askPassphrase();
  async function run() {
    const given = { passphrase: passphrase.control.value, signal: box.signal, onStep };
    passphrase.control.value = "";
    const n = await call("invite", {}, given)
      .finally(() => {
        box.stake = () => "";
      })
      .catch((error) => {
        box.show(start);
        throw hasCode(error, "name-taken") ? new Error(nameTaken) : error;
      });
    const outcome = n.incomplete ? ", but still lacks part of the vault. Keep this device online." : ", and holds the whole vault.";
    box.show(
      note(n.incomplete ? "warning" : "good", p(named(n.name), " is paired", outcome)),
      n.same_app?.map(mayBeGone),
      row(button("Done", box.close, "primary")),
    );
  }
  const start = form({ body: [p("The new device gets the whole vault."), passphrase.node], submit: "Show a code", run, others: cancel() });
  box.show(start);
}
