// Puts what the chooser sends into a form. It goes to the field that was tapped, and no other field loses what the owner has typed.

// biome-ignore lint/correctness/noUnusedVariables: site.js uses it.
const filling = (() => {
  /** @param {HTMLInputElement | undefined} box @param {string | undefined} value @param {Entry["by"]} by */
  function put(box, value, by = "vault", account = "") {
    if (!box || !value) return false;
    box.focus(); // Some sites make a field writable only then.
    if (box.readOnly) return false;
    box.value = value;
    if (box.value !== value) {
      box.value = ""; // It has dropped something, such as a line end.
      return false;
    }
    typed.enter(box, value, by, account);
    for (const type of ["input", "change"]) box.dispatchEvent(new Event(type, { bubbles: true, composed: true }));
    return true;
  }

  /** @param {HTMLInputElement} box */
  const isOwners = (box) => typed.entryOf(box)?.by === "owner" && !box.matches(":autofill");

  /** Whether the field for a name takes it, although another was tapped. @param {HTMLInputElement} box @param {string} name @param {string} rival */
  function takesName(box, name, rival) {
    if (fields.isSubject(box)) return false;
    if (fields.isPlainlyName(box) || box.value === rival || name.toLowerCase().startsWith(box.value.toLowerCase())) return true;
    return typed.entryOf(box)?.by === "vault" || (fields.namesAccount(box) && !isOwners(box));
  }

  /** @param {Fields} of @param {HTMLInputElement | undefined} tapped */
  function forPassword(of, tapped) {
    if (tapped && of.passwords.includes(tapped)) return tapped;
    return fields.current({ ...of, passwords: of.passwords.filter((box) => of.passwords.length < 2 || !isOwners(box)) });
  }

  /** @param {Fields} of @param {HTMLInputElement | undefined} tapped */
  function forGenerated(of, tapped) {
    const isFree = (/** @type {HTMLInputElement} */ box) => !box.value || box.value === tapped?.value || typed.entryOf(box)?.by === "generator";
    const fresh = fields.fresh(of);
    // Text in another field is the present password, whatever the order and the marks suggest, unless the field is called new.
    const kept = fresh.filter((box) => !isFree(box) && !(fields.isNew(box) && tapped && fresh.indexOf(box) > fresh.indexOf(tapped)));
    if (!tapped || !of.passwords.includes(tapped)) return fresh.length === of.passwords.length ? fresh : fresh.filter((box) => !kept.includes(box));
    const isForNew = !fields.isOld(tapped) && (kept.length > 0 || (of.passwords.length === 2 && fields.isNew(tapped)));
    return of.passwords.filter((box) => (box === tapped && isForNew) || (fresh.includes(box) && !kept.includes(box)));
  }

  /** Reports whether anything was filled in. @param {Fields} of @param {HTMLInputElement | undefined} tapped @param {Values} values */
  function fill(of, tapped, { login = "", rival = "", account, password, code = "", generated }) {
    const [present, fresh] = [forPassword(of, tapped), forGenerated(of, tapped)];
    const named = !!of.login && (of.login === tapped || !of.passwords.length || takesName(of.login, login, rival)) && put(of.login, login);
    return [
      password ? put(present, password, "vault", account) : named,
      ...fresh.map((box) => put(box, generated, "generator")),
      ...of.codes.map((box, i) => put(box, of.codes.length > 1 ? code[i] : code)),
    ].includes(true);
  }

  return { fill };
})();
