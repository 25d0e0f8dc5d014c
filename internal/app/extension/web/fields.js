// Finds a login's fields in a site's frame. A script that runs there cannot be a module, so the others there share this one's scope.

/**
 * @typedef {object} Fields
 * @property {HTMLInputElement} [login]
 * @property {HTMLInputElement[]} passwords
 * @property {HTMLInputElement[]} codes
 * @property {string} hiddenLogin the name that the site has put in the form, out of sight
 */
/** @typedef {(box: HTMLInputElement) => string} TextOf */

// biome-ignore lint/correctness/noUnusedVariables: site.js uses it.
const fields = (() => {
  /** A site's own button may have shown one as text. @type {WeakSet<HTMLInputElement>} */
  const seenAsPassword = new WeakSet();
  /** Or it may have put a new element in place of the last that was in use. @type {HTMLInputElement[]} */
  let lastMasked = [];
  /** A field that takes the place of one of these, once that is empty again, is for the next step. @type {WeakSet<HTMLInputElement>} */
  const wasUsed = new WeakSet();

  /** @param {HTMLInputElement} box @param {string} word */
  const isFor = (box, word) => (box.getAttribute("autocomplete") ?? "").toLowerCase().split(/\s+/).includes(word);
  /** @param {HTMLInputElement} box @param {RegExp} pattern */
  const isNamed = (box, pattern) => [box.name, box.id, box.placeholder, box.ariaLabel ?? ""].some((name) => pattern.test(name));
  /** @param {HTMLInputElement} box */
  const isText = (box) => ["text", "email", "tel", "number"].includes(box.type) && !isPassword(box);

  /** @param {HTMLInputElement} box @param {HTMLInputElement} old */
  const standsFor = (box, old) =>
    box.type === "text" && !old.checkVisibility() && (old.value ? box.value === old.value : !wasUsed.has(old) && !!old.name && box.name === old.name);

  /** Notes the masked fields near a tap, which may be about to show them. @param {Element} tapped */
  function noteMasked(tapped) {
    const root = /** @type {ParentNode} */ (Node.prototype.getRootNode.call(tapped));
    const masked = [...root.querySelectorAll("input")].filter((box) => isPassword(box) && box.checkVisibility());
    if (masked.length) lastMasked = masked;
    for (const box of masked) if (box.value) wasUsed.add(box);
  }

  /** @param {HTMLInputElement} box */
  function isPassword(box) {
    if (box.type === "password" || lastMasked.some((old) => standsFor(box, old))) seenAsPassword.add(box);
    return seenAsPassword.has(box) && !isFor(box, "one-time-code") && !isFor(box, "cc-csc");
  }

  const codeNames = /(^|[^a-z])(t?otp|[2m]fa)|otp$|one.?time|two.?factor|(auth|verif)[a-z]*.?code|^code$/i;

  /** @param {HTMLInputElement} box */
  const isCode = (box) => isFor(box, "one-time-code") || (isText(box) && isNamed(box, codeNames));

  /** Sites mask other secrets too. One that stands alone may be the password all the same. @param {HTMLInputElement[]} masked */
  function passwordsOf(masked) {
    const plain = masked.filter((box) => !isNamed(box, codeNames) && !isNamed(box, /(?<![a-z])pin(?![a-z])|answer|token/i));
    return plain.length ? plain : masked;
  }

  /** The names that ASP.NET gives have "PlaceHolder". */
  const oldNames = /(?<!h)old|current/i;

  /** A hint for a new password may speak of the old one too. @param {HTMLInputElement} box */
  function isOld(box) {
    if (isFor(box, "current-password") || oldNames.test(`${box.name} ${box.id}`)) return true;
    const hints = [box.placeholder, box.ariaLabel ?? ""];
    if (isFor(box, "new-password")) return hints.some((hint) => /^(enter )?(your )?(old|current)\b/i.test(hint));
    return hints.some((hint) => oldNames.test(hint) && !/new|differ|same|not|other than/i.test(hint));
  }

  /** @param {HTMLInputElement} box */
  const isLogin = (box) => isText(box) && (isFor(box, "username") || box.type === "email" || isNamed(box, /user|login|e.?mail|account|identifier/i));

  /** Whether a field is for what the form is about, such as a new address or a payee, and not for who sends it. @param {HTMLInputElement} box */
  const isSubject = (box) =>
    !isFor(box, "username") && isNamed(box, /(?<![a-z])new(?![a-z])|new.?(user|login|e.?mail)|^to(?![a-z])|^(pay|send).?to|recipient|payee|invit/i);

  /** Whether a field says which account the form is for. @param {HTMLInputElement} box */
  const namesAccount = (box) => isLogin(box) && !isSubject(box);

  /** Whether it can be nothing else, as one for an e-mail address can. @param {HTMLInputElement} box */
  const isPlainlyName = (box) => namesAccount(box) && (isFor(box, "username") || isNamed(box, /user|login|identifier/i));

  /** @param {HTMLInputElement} box */
  const isNew = (box) => !isOld(box) && (isFor(box, "new-password") || isNamed(box, /new|again|repeat|retype|confirm/i));

  /** Whether it is inside a box that has been folded up. @param {Element} box */
  function isFolded(box) {
    let { position } = getComputedStyle(box);
    for (let outer = box.parentElement; outer && outer !== document.body && position !== "fixed"; outer = outer.parentElement) {
      const style = getComputedStyle(outer);
      if (["inline", "contents"].includes(style.display) || (position === "absolute" && style.position === "static")) continue;
      if ((style.overflowY !== "visible" && outer.clientHeight < 2) || (style.overflowX !== "visible" && outer.clientWidth < 2)) return true;
      position = style.position;
    }
    return false;
  }

  /** Nothing goes into a field that the owner cannot see. @param {HTMLInputElement} box */
  function isShown(box) {
    const { width, height, right, bottom } = box.getBoundingClientRect();
    const placed = width >= 8 && height >= 8 && right + scrollX > 0 && bottom + scrollY > 0;
    return placed && !box.disabled && box.checkVisibility({ opacityProperty: true, visibilityProperty: true }) && !isFolded(box);
  }

  /** A form's own methods can be hidden by the names of its fields. @param {Node} scope @returns {HTMLInputElement[]} */
  function boxesIn(scope) {
    const boxes = [];
    const walk = document.createTreeWalker(scope, NodeFilter.SHOW_ELEMENT);
    for (let node = /** @type {Node | null} */ (scope); node; node = walk.nextNode()) {
      if (node instanceof HTMLInputElement) boxes.push(node);
      else if (node instanceof Element && node.shadowRoot instanceof ShadowRoot) boxes.push(...boxesIn(node.shadowRoot));
    }
    return boxes;
  }

  /** How far above a field that has no form its fellows are looked for. */
  const mostLevels = 12;

  /** A form's boxes need not be inside it, as when it begins inside a table. @param {HTMLFormElement} form */
  function boxesOf(form) {
    const root = /** @type {ParentNode} */ (Node.prototype.getRootNode.call(form));
    const [inside, owned] = [boxesIn(form), [...root.querySelectorAll("input")].filter((box) => box.form === form)];
    return owned.every((box) => inside.includes(box)) ? inside : owned;
  }

  /** Returns the boxes of an element's form. With no form, they are those of the nearest part of the page that has a whole login. @param {Element} from */
  function boxesAround(from) {
    let boxes = /** @type {HTMLInputElement[]} */ ([]);
    const form = "form" in from && from.form instanceof HTMLFormElement ? from.form : from.closest("form");
    if (form) return boxesOf(form);
    for (let [node, level] = [/** @type {Node | null} */ (from), 0]; node && level < mostLevels; level++) {
      if (node instanceof HTMLFormElement) return boxesOf(node);
      boxes = boxesIn(node).filter((box) => !box.form);
      const shown = boxes.filter(isShown);
      if (shown.some(isPassword) && shown.some(isText)) break;
      node = node instanceof ShadowRoot ? node.host : node.parentNode;
    }
    return boxes;
  }

  /** @param {Element} from @returns {Fields} */
  function around(from) {
    const all = boxesAround(from);
    const boxes = all.filter(isShown);
    const hiddenLogin = all.find((box) => isFor(box, "username") && !boxes.includes(box))?.value ?? "";
    const masked = boxes.filter(isPassword);
    const passwords = passwordsOf(masked);
    const digits = boxes.filter((box) => isText(box) && box.maxLength === 1);
    const codes = digits.length >= 5 ? digits : boxes.filter((box) => isCode(box) || (masked.includes(box) && isNamed(box, codeNames))).slice(0, 1);
    const texts = boxes.filter((box) => isText(box) && !codes.includes(box));
    const before = texts.filter((box) => passwords[0] && boxes.indexOf(box) < boxes.indexOf(passwords[0]));
    const alone = passwords.length ? undefined : (texts.find((box) => box === from && isLogin(box)) ?? texts.find(isLogin));
    const login = texts.find((box) => isFor(box, "username")) ?? before.findLast(namesAccount) ?? before.findLast(isLogin) ?? before.at(-1);
    return { login: login ?? alone, passwords, codes, hiddenLogin };
  }

  /** @param {HTMLInputElement} box */
  function takesPart(box) {
    if (!isText(box) && !isPassword(box) && !isCode(box)) return false;
    const { login, passwords, codes } = around(box);
    return [login, ...passwords, ...codes].includes(box);
  }

  /** The likeliest field of a frame in which the owner has touched none. */
  function first() {
    const boxes = boxesIn(document).filter(isShown);
    return boxes.find(isPassword) ?? boxes.find(isCode) ?? boxes.find(isLogin) ?? boxes.find((box) => box.maxLength === 1);
  }

  /** The field for the password that the site has now. @param {Fields} of */
  const current = ({ passwords }) => passwords.find(isOld) ?? passwords.find((box) => !isFor(box, "new-password")) ?? passwords[0];

  /**
   * Those for a new one. Of two with no marks, the first is for the old one if only that has been typed.
   * Some sites mark every field as new, to keep the browser's own filling away. @param {Fields} of
   */
  function fresh({ passwords }) {
    const [one, two] = passwords;
    const others = passwords.filter((box) => !isOld(box));
    const marked = others.filter((box) => isFor(box, "new-password"));
    if (marked[0] && (marked.length < passwords.length || marked.length < 3)) return others.slice(others.indexOf(marked[0]));
    if (others[0] && others.length < passwords.length) return others;
    return passwords.slice(passwords.length > 2 || (one?.value && two && !two.value) ? 1 : 0);
  }

  /**
   * The field with the password that the site will have once it has taken the form. Only a new one is typed twice.
   * With different texts and nothing to tell them apart, it is a guess. @param {Fields} of @param {TextOf} textOf
   */
  function decisive(of, textOf) {
    const full = of.passwords.filter((box) => textOf(box) && !of.codes.includes(box));
    const twice = full.find((box) => full.some((other) => other !== box && textOf(other) === textOf(box)));
    const box = twice ?? fresh(of).findLast((box) => full.includes(box)) ?? full.at(-1);
    const called = full.filter((one) => isNew(one) && !isNamed(one, /confirm/i)); // A site may ask one to confirm with the present one.
    const isSure = !!twice || full.length < 2 || (called.length === 1 && called[0] === box);
    return { box, others: isSure ? [] : full.filter((other) => other !== box && !isOld(other)), isSure };
  }

  /** The password that the fields have now. @param {Fields} of */
  const typedPassword = (of) => decisive(of, (box) => box.value).box?.value ?? "";

  /** The password fields that are in sight. */
  const masked = () => boxesIn(document).filter((box) => isPassword(box) && isShown(box));

  const tests = { isPassword, isOld, isNew, isSubject, namesAccount, isPlainlyName, takesPart, standsFor };
  return { ...tests, noteMasked, around, first, masked, current, fresh, decisive, typedPassword };
})();
