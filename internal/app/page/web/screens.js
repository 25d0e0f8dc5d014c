// The screens that show no record.

import { call } from "./api.js";
import { whenHidden } from "./concealing.js";
import { button, coalesced, field, form, passwordInput } from "./controls.js";
import { h, hint, keep, note, p, row } from "./dom.js";
import { otherUnlocking } from "./extras.js";
import { summary } from "./standing.js";
import { hasCommand } from "./where.js";
import { sentence } from "./words.js";

export const brand = () => h("div", "brand", h("img", { src: "icon.svg", alt: "" }), "Keystead");

/** @param {Child} title @param {Child[]} body */
export const panel = (title, ...body) => h("main", "panel", brand(), h("section", "card stack", h("h1", {}, title), body));

/** An extension is not. */
const isServed = location.protocol.startsWith("http");

export const startingScreen = () => ({
  node: panel(
    "Opening the vault…",
    hint(hasCommand ? "If another command has it open, this waits for that." : isServed && "The first start downloads about 8 MB."),
  ),
});

export const lockingScreen = () => ({ node: panel("Locking…", hint("The vault stays open to your other programs until Keystead has answered.")) });

export const silentScreen = () =>
  panel("Keystead does not answer", p("It may be suspended, or very busy. The page comes back as you left it once it answers."));

export const endedScreen = () => ({
  node: panel(
    "This page is not connected",
    hasCommand
      ? [
          p("Keystead has stopped, or this address has been used already."),
          p("To open it again, run ", h("code", {}, "keystead ui"), ". You can close this tab."),
        ]
      : [p("Keystead has stopped. What you had saved is kept."), row(button("Open it again", () => location.reload(), "primary"))],
  ),
});

/** @param {string} problem */
export const stoppedScreen = (problem) => ({
  node: panel("The vault is not open", form({ body: p(sentence(problem)), submit: "Open it", run: () => call("start", {}) })),
});

export function lockedScreen() {
  const passphrase = passwordInput();
  whenHidden(passphrase, () => (passphrase.value = ""));
  const news = h("div", "stack");
  const run = () => call("unlock", passphrase.value).finally(() => passphrase.select());
  const node = panel(
    "Unlock your vault",
    form({ body: field("This device's passphrase", passphrase), submit: "Unlock", run, others: otherUnlocking() }),
    h(
      "details",
      {},
      h("summary", {}, "Forgotten it?"),
      p("Your paper key takes the vault back. You then choose a new passphrase."),
      row(button("Use the paper key", () => dispatchEvent(new Event("recover")))),
    ),
  );
  node.append(news);
  const refresh = coalesced(async () => {
    const overview = await call("overview", {});
    const line = `${overview.device} · ${summary(overview).text}. It syncs while it is locked.`;
    keep(news, [...(overview.alarms ?? []), line], (item) => (typeof item === "string" ? hint(item) : note("alarm", "Alarm: ", item.what)));
  });
  return { node, refresh };
}
