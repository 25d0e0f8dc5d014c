// Runs in each frame of a site. It draws the button beside a login's field and the offer to save, and fills in what the chooser
// sends. What it draws never depends on the vault, and a tap on it only opens the chooser. So a page gains nothing by watching,
// moving or covering it.
//
// It uses `chrome`, with callbacks, which both browsers have here. A page could make `browser` mean one of its elements.

(() => {
  const { send } = sending;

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
    sending.prepare();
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

  /** A field of the form that the owner is at. The site may have put another in place of the one that he touched. */
  const inUse = () => (touched?.checkVisibility() ? touched : touched && fields.masked()[0]);

  /** @param {Event} event */
  function acted(event) {
    const target = targetOf(event);
    if (!target) return;
    sending.acted();
    fields.noteMasked(target);
  }

  /** The field in which the owner is making an edit. A page's execCommand makes a trusted `input` too, but no `beforeinput`. @type {Element | undefined} */
  let editing;

  /** @param {Event} event */
  function edited(event) {
    const box = targetOf(event);
    if (!(box instanceof HTMLInputElement) || (box !== editing && event instanceof InputEvent && !box.matches(":autofill"))) return;
    editing = undefined;
    sending.acted();
    if (box === touched || fields.isPassword(box)) typed.enter(box, box.value, "owner");
  }

  /** @type {Port<FromFrame, Values> | undefined} */
  let chooser;

  /** The browser tells the chooser which site has opened a port, and closes that with the document. @param {string} name */
  function callBack(name) {
    const tapped = touched?.isConnected ? touched : undefined;
    const [from, address] = [tapped ?? fields.first(), location.href];
    if (!from || isKeystead()) return;
    chooser?.disconnect();
    /** @type {Port<FromFrame, Values>} */
    const port = chrome.runtime.connect({ name });
    chooser = port;
    port.onMessage.addListener((values) => {
      // A record's rules may allow one page of a site, and not the next.
      if (!from.isConnected || address !== location.href) return port.postMessage({ filled: false });
      touched = from;
      sending.prepare();
      sending.acted();
      port.postMessage({ filled: filling.fill(fields.around(from), tapped, values) });
    });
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

  /** @type {[string, (event: Event) => unknown][]} */
  const listeners = [
    ["focusin", focus],
    ["click", focus], // A field that had the focus from the start may not have been drawn then.
    ["focusout", (event) => event instanceof FocusEvent && event.relatedTarget !== key?.host && key?.hide()],
    ["scroll", () => key?.host.isConnected && placeKey()],
    ["resize", () => key?.host.isConnected && placeKey()],
    ["pointerdown", acted],
    ["keydown", acted],
    ["beforeinput", (event) => (editing = targetOf(event))],
    ["input", edited],
    ["submit", (event) => sending.sent(targetOf(event))],
    ["formdata", (event) => sending.maybeSent(targetOf(event))],
    ["keydown", (event) => event instanceof KeyboardEvent && event.key === "Enter" && targetOf(event) === touched && sending.sent(touched)],
    ["click", (event) => ![undefined, key?.host, offer?.host].some((own) => own === targetOf(event)) && sending.tapped(event, inUse())],
    ["beforeunload", sending.release],
    ["pagehide", sending.leave],
    ["pagehide", () => chooser?.disconnect()], // Firefox leaves it open while it keeps the page for Back.
    ["DOMContentLoaded", () => self === top && send({ ask: "is-offered" })],
    ["pageshow", (event) => self === top && event instanceof PageTransitionEvent && event.persisted && send({ ask: "is-offered" })],
  ];
  function listen() {
    for (const [type, listener] of listeners) addEventListener(type, listener, { capture: true, passive: true });
  }
  listen();
  new MutationObserver(listen).observe(document, { childList: true }); // document.open removes every listener.
})();
