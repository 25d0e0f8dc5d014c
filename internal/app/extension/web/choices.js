// The chooser's cards: one for each form to fill, and one for each login to save.

import { call } from "./api.js";
import { button, field, input } from "./controls.js";
import { badge, fill, h, hint, named, note, p, row } from "./dom.js";

/** In Punycode, as a look-alike shows best. @param {string} address */
const siteOf = (address) => named(new URL(address).origin.replace("https://", ""));

/** @param {Child[]} body */
export const card = (...body) => h("section", "card stack", body);

/** @param {string} verb @param {Choice} choice @param {() => unknown} work */
const option = (verb, { login, path, doubt, side, draft }, work) =>
  button(
    [
      h("strong", {}, verb, named(login || path)),
      " ",
      doubt && badge("warning", doubt),
      draft && badge("warning", "new password"),
      h("span", "hint", named(path), side && [" · ", named(side)]),
    ],
    work,
    "option",
  );

/** @param {import("./frames.js").Frame} frame @param {Actions["site-logins"][1]} found @param {() => unknown} done */
export function fillCard({ wants, within, fill: give }, { list, may_lack, left_out }, done) {
  const { address } = wants;
  /** A frame gets only what its form has a field for. @param {Choice} choice @param {boolean} codeOnly */
  async function choose(choice, codeOnly) {
    const { login, password, code } = await call("site-fill", { address, choice });
    // A draft goes where a new password does, and still needs saving.
    const secret = choice.draft ? { generated: password } : { password, account: login };
    const rival = list?.some((other) => !other.draft && other.login === wants.typedLogin) ? wants.typedLogin : "";
    await give(codeOnly ? { code } : { login: wants.login ? login : "", rival, ...(wants.password && secret) });
    await done();
  }
  async function generate() {
    await give({ generated: await call("site-generate", { address, login: wants.typedLogin, longest: wants.longest }) });
    await done();
  }
  const options = (list ?? []).flatMap((choice) => [
    ((wants.login && choice.login) || (wants.password && choice.has_password)) && option("Fill in ", choice, () => choose(choice, false)),
    wants.code && choice.has_code && option("One-time code of ", choice, () => choose(choice, true)),
  ]);
  const framed = within !== new URL(address).origin;
  return card(
    h("h2", {}, siteOf(address)),
    framed && note("warning", p("This form is inside a page of ", within ? siteOf(within) : "another site", ".")),
    list?.some((choice) => choice.sibling)
      ? note("warning", "These were saved for other hosts of this domain. Choose one only if this is the same site.")
      : list?.some((choice) => choice.doubt) && note("warning", "A login with a mark may not be the right one. The vault says why."),
    options,
    !options.some(Boolean) && p(list ? "No login for this site has what this form asks for." : "The vault has no login for this site."),
    may_lack && note("warning", "Keystead is unsure: a login may be held, or not have come yet."),
    left_out && note("warning", "A login that is not text is left out."),
    wants.password && row(button("Make a new password", generate)),
  );
}

/** @type {Partial<Record<Typed["source"], string>>} */
const sources = {
  another: "You filled in this password from another account's login. Save it only if it is this one's too.",
  page: "The page or another program put this password in the form. Look at it before you save it.",
  several: "The form had several masked fields, so this may not be the account's password. Look at it before you save it.",
};

const whyOutdated = {
  newer: " got its password after you typed this one. Update would replace the newer password.",
  earlier: " had this password before, and has another now. Update would put the old one back.",
};

/**
 * @param {Unsaved} unsaved @param {Actions["site-logins"][1]} found @param {Actions["site-outdated"][1]} outdated
 * @param {(outcome: string) => unknown} end
 */
export function saveCard({ address, login, password, guessed, source, hasRival, earlier }, { list }, outdated, end) {
  const name = input({ value: login });
  const options = h("div", "stack");
  /** An update never renames an account. @param {Choice} [choice] */
  async function save(choice) {
    await call("site-save", { address, login: choice?.login || name.value, password, choice });
    await end("The login is saved.");
  }
  /** @param {Choice} choice */
  function update(choice) {
    const why = outdated[choice.uuid];
    return [why && note("warning", p(named(choice.path), whyOutdated[why])), option("Update ", choice, () => save(choice))];
  }
  function draw() {
    const accounts = (list ?? []).filter((choice) => !choice.draft && !choice.sibling);
    const same = accounts.filter((choice) => !name.value || !choice.login || choice.login === name.value);
    const saved = same.find((choice) => choice.saved && (!name.value || choice.login));
    const offered = saved ? [] : same;
    // Unless the form or the owner has named the account, it can be any.
    const isNamed = name.value && !(guessed && name.value === login);
    const isUnsure = !isNamed && accounts.length > (name.value ? 1 : 0);
    const others = isNamed ? [] : accounts.filter((choice) => !choice.saved && !offered.includes(choice));
    fill(
      options,
      saved
        ? [p("The vault has this login already, as ", named(saved.path), "."), row(button("Good", () => end("Nothing was changed."), "primary"))]
        : [
            isUnsure && note("warning", "The form did not name the account. Check which it was before you update one."),
            offered.map(update),
            row(
              button("Save as a new login", () => save(), offered.length ? "" : "primary"),
              button("Discard", () => end("The login was not saved.")),
            ),
          ],
      others.length > 0 && [p("The form did not name the account. If this is another's new password:"), others.map(update)],
    );
  }
  name.oninput = draw;
  draw();
  return card(
    h("h2", {}, "A login for ", siteOf(address)),
    hasRival && note("warning", "Another password was typed for this account too. Look at this one before you save it."),
    sources[source] && note("warning", sources[source]),
    field("User name", name),
    h(
      "details",
      {},
      h("summary", {}, "Show the password"),
      h("code", {}, named(password)),
      earlier.map((text) => hint("Typed there before: ", named(text))),
    ),
    options,
  );
}
