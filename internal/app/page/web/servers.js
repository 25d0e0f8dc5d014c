// Changing the server list: a preview, a question, and a way back.

import { call, hasCode } from "./api.js";
import { ask, button, field, input, toast } from "./controls.js";
import { bullets, h, named, note, p } from "./dom.js";
import { readServerList } from "./files.js";
import { count, sentence } from "./words.js";

/** @param {string} title @param {List<string>} servers */
const listed = (title, servers) => !!servers?.length && [h("h3", {}, title), bullets(servers.map(named))];

/** @param {ServerPlan} plan @param {boolean} previous whether it is the list that was replaced, which is older as a matter of course */
function confirm(plan, previous) {
  const warnings = [...(plan.losses ?? []), ...(plan.out_of_order && !previous ? [`it does not follow from your list: ${plan.out_of_order}`] : [])];
  ask(previous ? "Go back to the last list?" : "Use this list on all your devices?", {
    body: [
      p(
        `It has ${count(plan.relays, "relay")} and ${plan.mailboxes} ${plan.mailboxes === 1 ? "mailbox" : "mailboxes"}.`,
        !plan.added && !plan.dropped && " Your servers stay the same.",
      ),
      listed("Added", plan.added),
      listed("Dropped", plan.dropped),
      warnings.map((text) => note("warning", sentence(text))),
    ],
    guarded: true,
    submit: "Use this list",
    danger: warnings.length > 0,
    async run({ passphrase }) {
      await call("set-servers", { list: plan.list, told: previous || !!plan.out_of_order }, { passphrase });
      toast(["The vault uses that list now.", plan.dropped && " Under Change servers you can go back."]);
    },
  });
}

export async function changeServers() {
  const previous = await call("plan-servers", { previous: true }).catch((error) => (hasCode(error, "not-found") ? null : Promise.reject(error)));
  const chosen = input({ type: "file", required: true });
  /** @param {ServerPlan} plan */
  function goBack(plan) {
    box.close();
    confirm(plan, true);
  }
  const box = ask("Change the servers", {
    body: field("Server list", chosen, "You will see what it changes first."),
    submit: "Continue",
    onlyLooks: true,
    run: async ({ signal }) => confirm(await call("plan-servers", { previous: false }, { file: await readServerList(chosen), signal }), false),
    others: previous && button("Go back to the last list", () => goBack(previous), "quiet"),
  });
}
