// Runs in each frame of a site. It draws the button beside a login's field and the offer to save, and fills in what the chooser
// sends. What it draws never depends on the vault, and a tap on it only opens the chooser. So a page gains nothing by watching,
// moving or covering it.
//
// It uses `chrome`, with callbacks, which both browsers have here. A page could make `browser` mean one of its elements.

(() => {
  /** @param {FromSite} message */
  const send = (message) => void chrome.runtime.sendMessage(message, () => void chrome.runtime.lastError); // Nothing answers.

  /** The page's field for a passphrase must not be saved. */
  const isKeystead = () => !!document.querySelector('meta[name="application-name"][content="Keystead"]');

  /** @param {Event} event */
  function targetOf(event) {
    const [target] = event.composedPath();
    return event.isTrusted && target instanceof Element && !isKeystead() ? target : undefined;
  }

  const looks = "all:initial;box-sizing:border-box;font:600 14px/20px system-ui,sans-serif;color:#fff;";

  /** @param {string} text @param {string} style @param {() => void} work */
  function button(text, style, work) {
    const control = Object.assign(document.createElement("button"), { type: "button", textContent: text });
    control.style.cssText = `${looks}cursor:pointer;border-radius:8px;white-space:nowrap;${style}`;
    control.addEventListener("mousedown", (event) => event.preventDefault()); // or the field would lose the focus
    control.addEventListener("click", (event) => event.isTrusted && work());
    return control;
  }

  /** Makes something that floats above the page, which cannot style its inside. @param {string} name @param {Node[]} inside */
  function floating(name, ...inside) {
    const host = Object.assign(document.createElement("div"), { className: name, popover: "manual" });
    host.attachShadow({ mode: "closed" }).append(...inside);
    /** @param {Element} parent @param {string} place */
    function show(parent, place) {
      host.style.cssText = `all:initial;position:fixed;display:flex;${place}`.replaceAll(";", "!important;");
      if (host.parentNode !== parent) parent.append(host);
      host.togglePopover(true);
    }
    return { host, show, hide: () => host.remove() };
  }

  /** The field that the owner last touched. @type {HTMLInputElement | undefined} */
  let touched;
  /** @type {ReturnType<typeof floating> | undefined} */
  let key;
  /** @type {ReturnType<typeof floating> | undefined} */
  let offer;
  let redraw = 0;
  /** What the chooser last filled in, which needs no saving. @type {Values} */
  let given = {};
  /** Whether a password has been read since the owner last acted. The site's own handlers may then have hashed it in its field. */
  let isRead = false;

  /** It goes above the field, since many sites have a button of their own inside. */
  function placeKey() {
    if (!touched?.isConnected) return key?.hide();
    key ??= floating(
      "keystead-key",
      button("Keystead", "width:88px;height:32px;text-align:center;background:#17694f", () => send({ ask: "fill" })),
    );
    const { top, right, bottom } = touched.getBoundingClientRect();
    const left = Math.max(0, Math.min(right, innerWidth) - 88);
    const y = top >= 34 ? top - 34 : Math.min(bottom + 2, Math.max(0, innerHeight - 32));
    key.show(touched.closest("dialog") ?? document.documentElement, `left:${left}px;top:${y}px;`); // A modal dialog disables all else.
  }

  /** @param {Event} event */
  function focus(event) {
    const box = targetOf(event);
    if (!(box instanceof HTMLInputElement) || !fields.takesPart(box)) return;
    touched = box;
    placeKey();
  }

  /** @param {boolean} offered */
  function showOffer(offered) {
    clearTimeout(redraw);
    if (!offered) return offer?.hide();
    redraw = setTimeout(showOffer, 1000, true); // A site may close the dialog that has it, or replace all of its page.
    const words = Object.assign(document.createElement("span"), { textContent: "Save this login in Keystead?", role: "status" });
    words.style.cssText = `${looks}flex:1`;
    offer ??= floating(
      "keystead-offer",
      words,
      button("Save it", "padding:12px;background:#fff;color:#17694f", () => send({ ask: "save" })),
      button("Not now", "padding:12px 8px", () => send({ ask: "not-now" })),
    );
    const place = "top:8px;right:8px;width:min(400px,100vw - 16px);box-sizing:border-box;align-items:center;gap:8px;padding:8px 8px 8px 14px;";
    offer.show(
      document.querySelector("dialog:modal") ?? document.documentElement,
      `${place}border-radius:12px;background:#17694f;box-shadow:0 2px 12px #0006;`,
    );
  }

  /** Notes what a form has as the owner sends it. @param {Element | undefined} from */
  function sent(from) {
    if (!from || isRead || !navigator.userActivation.isActive) return;
    const found = fields.around(from);
    const [login, password] = [found.login?.value ?? "", fields.typedPassword(found)];
    isRead = !!password;
    const known = password && password === given.password && (!login || !given.login || login === given.login);
    const typed = { address: location.href, login, password: known ? "" : password, form: found.passwords.map((box) => box.name || box.id).join() };
    if (login || typed.password) send({ ask: "note", typed });
  }

  /** Many sites send a login by script, at a click on something that only looks like a form's button. @param {Event} event */
  function clicked(event) {
    const control = targetOf(event) && event.composedPath().find((e) => e instanceof Element && e.matches("button, [type=submit], [role=button]"));
    if (!touched || !(control instanceof HTMLElement)) return;
    const words = control instanceof HTMLInputElement ? control.value : control.textContent;
    if (/\p{L}/u.test(words) && !/show|hide|reveal|cancel|forgot|back/i.test(words)) sent(touched);
  }

  /** @param {HTMLInputElement | undefined} box @param {string | undefined} value */
  function put(box, value) {
    if (!box || !value) return false;
    box.focus(); // Some sites make a field writable only then.
    if (box.readOnly) return false;
    box.value = value;
    if (box.value !== value) {
      box.value = ""; // It has dropped something, such as a line end.
      return false;
    }
    for (const type of ["input", "change"]) box.dispatchEvent(new Event(type, { bubbles: true, composed: true }));
    return true;
  }

  /** @param {Fields} found @param {Values} values */
  function fill(found, values) {
    const { login, password, code = "", generated } = values;
    if (password) given = values;
    isRead = false;
    const named = put(found.login, login);
    return [
      password ? put(fields.current(found), password) : named,
      ...fields.fresh(found).map((box) => put(box, generated)),
      ...found.codes.map((box, i) => put(box, found.codes.length > 1 ? code[i] : code)),
    ].includes(true);
  }

  /** @type {Port<FromFrame, Values> | undefined} */
  let chooser;

  /** The browser tells the chooser which site has opened a port, and closes that with the document. @param {string} name */
  function callBack(name) {
    const [from, address] = [touched?.isConnected ? touched : fields.first(), location.href];
    if (!from || isKeystead()) return;
    chooser?.disconnect();
    /** @type {Port<FromFrame, Values>} */
    const port = chrome.runtime.connect({ name });
    chooser = port;
    // A record's rules may allow one page of a site, and not the next.
    port.onMessage.addListener((values) =>
      port.postMessage({ filled: from.isConnected && address === location.href && fill(fields.around(from), values) }),
    );
    const found = fields.around(from);
    const { login, passwords, codes } = found;
    const longest = fields.fresh(found)[0]?.maxLength ?? 0;
    port.postMessage({
      wants: { address, login: !!login, password: !!passwords.length, code: !!codes.length, typedLogin: login?.value ?? "", longest },
    });
  }

  chrome.runtime.onMessage.addListener((/** @type {ToSite} */ message) =>
    "callBack" in message ? callBack(message.callBack) : showOffer(message.offered),
  );
  addEventListener("focusin", focus, true);
  addEventListener("click", focus, true); // A field that had the focus from the start may not have been drawn then.
  addEventListener("focusout", (event) => event.relatedTarget !== key?.host && key?.hide(), true);
  for (const type of ["scroll", "resize"]) addEventListener(type, () => key?.host.isConnected && placeKey(), { capture: true, passive: true });
  for (const type of ["pointerdown", "keydown", "input"]) addEventListener(type, (event) => (isRead &&= !event.isTrusted), true);
  addEventListener("submit", (event) => sent(targetOf(event)), true);
  addEventListener("keydown", (event) => event.key === "Enter" && targetOf(event) === touched && sent(touched), true);
  addEventListener("click", clicked, true);
  addEventListener("pagehide", () => chooser?.disconnect()); // Firefox leaves it open while it keeps the page for Back.
  if (self === top) {
    addEventListener("DOMContentLoaded", () => send({ ask: "is-offered" }));
    addEventListener("pageshow", (event) => event.persisted && send({ ask: "is-offered" }));
  }
})();
