// Says what counts as typed in a site's frame, and which account a form belongs to.
//
// A field's text is what the owner or Keystead last put there. What a page writes over that, such as a hash or a row of stars,
// never takes its place.

/**
 * @typedef {object} Entry
 * @property {string} text
 * @property {"owner" | "vault" | "generator"} by
 * @property {string} account whose password it is, if the vault gave it
 * @property {boolean} isNoted whether opener.js has been told
 */

// biome-ignore lint/correctness/noUnusedVariables: the frame's other scripts use it.
const typed = (() => {
  /** @type {Map<HTMLInputElement, Entry>} */
  const entries = new Map();
  /** Every password that opener.js has been told of, and the name that it last went with. @type {Map<string, string>} */
  const noted = new Map();

  /** @param {HTMLInputElement} box @param {string} text @param {Entry["by"]} by */
  const enter = (box, text, by, account = "") => void entries.set(box, { text, by, account, isNoted: false });

  /** A field that has been emptied has none. @param {HTMLInputElement} box */
  function entryOf(box) {
    if (!box.value) return undefined;
    return entries.get(box) ?? [...entries].findLast(([old]) => fields.standsFor(box, old))?.[1];
  }

  /** @type {TextOf} */
  const textOf = (box) => entryOf(box)?.text ?? "";

  /**
   * The account is the one that the form's own field names, or else whose password Keystead has filled in there, or else that the
   * site names out of sight. Any other name is a guess, and with none unsaved.js takes the last that was sent to the site.
   * @param {Fields} of
   */
  function accountOf({ login, passwords, hiddenLogin }) {
    const filled = passwords.map((box) => entryOf(box)?.account).find(Boolean);
    const name = (login && fields.namesAccount(login) && login.value) || filled || hiddenLogin;
    return { login: name || (login?.value ?? ""), guessed: !name };
  }

  /** A form is known by what its password fields are called and take, since a second try often has another address. @param {Fields} of */
  const shapeOf = ({ login, passwords }) =>
    [!!login, ...passwords.flatMap((box) => [box.name || box.id, box.placeholder, box.labels?.[0]?.textContent, box.maxLength])].join().slice(0, 400);

  /** Whether a page's text is plainly no password, but a mask, or its encoding of one that was entered. @param {string} text @param {string} entered */
  const isDisguise = (text, entered) =>
    /^[*•●·]+$/.test(text) || (!!entered && (/^[\da-f]{32,}$|^\S{40,}$/i.test(text) || text === new TextEncoder().encode(entered).toBase64()));

  /** Returns what opener.js must be told if the form is sent now, and a function to call once it has been. @param {Fields} of */
  function read(of) {
    const { box, others, isSure } = fields.decisive(of, textOf);
    const account = accountOf(of);
    /** A form that is sent with only the old password is no second try at a new one. @param {HTMLInputElement} [from] */
    const about = (from) => ({ address: location.href, ...account, form: `${shapeOf(of)},${!from || fields.fresh(of).includes(from)}` });
    const entered = of.passwords.flatMap((one) => entryOf(one) ?? []);
    const isChanged = entered.some((entry) => !entry.isNoted);

    /** @type {Typed[]} */
    const logins = [];
    for (const from of box ? [...others, box] : []) {
      const { text = "", by, account: filled } = entryOf(from) ?? {};
      const isKnown = by === "vault" && (!filled || filled === account.login);
      const isRenamed = !!account.login && noted.has(text) && noted.get(text) !== account.login;
      if (!isChanged && !isRenamed) continue;
      const form = about(from).form + (from === box ? "" : of.passwords.indexOf(from));
      const source = by === "vault" ? (isKnown ? "vault" : "another") : isSure ? "owner" : "several";
      logins.push({ ...about(), form, password: isKnown ? "" : text, source });
    }
    // A site may have a generator or a keypad of its own, and another program may have filled in the form.
    const shown = fields.typedPassword(of);
    const isPages = shown && !noted.has(shown) && !entered.some((entry) => entry.text === shown) && !isDisguise(shown, box ? textOf(box) : "");
    if (isPages) logins.push({ ...about(), password: shown, source: "page" });
    if (!logins.length && account.login) logins.push({ ...about(), password: "", source: "owner" });

    function done() {
      for (const entry of entered) entry.isNoted = true;
      for (const text of [...entered.map((entry) => entry.text), shown]) noted.set(text, account.login);
    }
    return { logins, done };
  }

  return { enter, entryOf, read };
})();
