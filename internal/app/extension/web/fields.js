// Finds a login's fields in a site's frame. A script that runs there cannot be a module, so site.js shares this one's scope.

/** @typedef {{login?: HTMLInputElement, passwords: HTMLInputElement[], codes: HTMLInputElement[]}} Fields */

// biome-ignore lint/correctness/noUnusedVariables: site.js uses it.
const fields = (() => {
  /** A site's own button may have shown one as text. @type {WeakSet<HTMLInputElement>} */
  const seenAsPassword = new WeakSet();

  /** @param {HTMLInputElement} box @param {string} word */
  const isFor = (box, word) => (box.getAttribute("autocomplete") ?? "").toLowerCase().split(/\s+/).includes(word);
  /** @param {HTMLInputElement} box @param {RegExp} pattern */
  const isNamed = (box, pattern) => [box.name, box.id, box.placeholder, box.ariaLabel ?? ""].some((name) => pattern.test(name));
  /** @param {HTMLInputElement} box */
  const isText = (box) => ["text", "email", "tel", "number"].includes(box.type) && !isPassword(box);

  /** @param {HTMLInputElement} box */
  function isPassword(box) {
    if (box.type === "password") seenAsPassword.add(box);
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

  /** The names that ASP.NET gives have "PlaceHolder". @param {HTMLInputElement} box */
  const isOld = (box) => isFor(box, "current-password") || isNamed(box, /(?<!h)old|current/i);

  /** @param {HTMLInputElement} box */
  const isLogin = (box) => isText(box) && (isFor(box, "username") || box.type === "email" || isNamed(box, /user|login|e.?mail|account|identifier/i));

  /** Nothing goes into a field that the owner cannot see. @param {HTMLInputElement} box */
  function isShown(box) {
    const { width, height, right, bottom } = box.getBoundingClientRect();
    const placed = width >= 8 && height >= 8 && right + scrollX > 0 && bottom + scrollY > 0;
    return placed && !box.disabled && box.checkVisibility({ opacityProperty: true, visibilityProperty: true });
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

  /** Returns the boxes of an element's form. With no form, they are those of the nearest part of the page that has a whole login. @param {Element} from */
  function boxesAround(from) {
    let boxes = /** @type {HTMLInputElement[]} */ ([]);
    const form = "form" in from && from.form instanceof HTMLFormElement ? from.form : from.closest("form");
    if (form) return boxesIn(form).filter(isShown);
    for (let [node, level] = [/** @type {Node | null} */ (from), 0]; node && level < mostLevels; level++) {
      boxes = boxesIn(node).filter((box) => !box.form && isShown(box));
      if (node instanceof HTMLFormElement) return boxesIn(node).filter(isShown);
      if (boxes.some(isPassword) && boxes.some(isText)) break;
      node = node instanceof ShadowRoot ? node.host : node.parentNode;
    }
    return boxes;
  }

  /** @param {Element} from @returns {Fields} */
  function around(from) {
    const boxes = boxesAround(from);
    const masked = boxes.filter(isPassword);
    const passwords = passwordsOf(masked);
    const digits = boxes.filter((box) => isText(box) && box.maxLength === 1);
    const codes = digits.length >= 5 ? digits : boxes.filter((box) => isCode(box) || (masked.includes(box) && isNamed(box, codeNames))).slice(0, 1);
    const texts = boxes.filter((box) => isText(box) && !codes.includes(box));
    const before = texts.filter((box) => passwords[0] && boxes.indexOf(box) < boxes.indexOf(passwords[0]));
    const alone = passwords.length ? undefined : (texts.find((box) => box === from && isLogin(box)) ?? texts.find(isLogin));
    return { login: texts.find((box) => isFor(box, "username")) ?? before.findLast(isLogin) ?? before.at(-1) ?? alone, passwords, codes };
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

  /** Those for a new one. Of two with no marks, the first is for the old one if only that has been typed. @param {Fields} of */
  function fresh({ passwords }) {
    const marked = passwords.filter((box) => isFor(box, "new-password"));
    const [one, two] = passwords;
    if (marked[0]) return passwords.slice(passwords.indexOf(marked[0])).filter((box) => marked.includes(box) || !isOld(box));
    const others = passwords.filter((box) => !isOld(box));
    if (others[0] && others.length < passwords.length) return others;
    return passwords.slice(passwords.length > 2 || (one?.value && two && !two.value) ? 1 : 0);
  }

  /** The password that the site will have once it has taken the form. Only a new one is typed twice. @param {Fields} of */
  function typedPassword(of) {
    const full = of.passwords.filter((box) => box.value && !of.codes.includes(box));
    const twice = full.find((box) => full.some((other) => other !== box && other.value === box.value));
    return (twice ?? fresh(of).findLast((box) => full.includes(box)) ?? full.at(-1))?.value ?? "";
  }

  return { around, takesPart, first, current, fresh, typedPassword };
})();
