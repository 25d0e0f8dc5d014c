// Notices that the owner sends a form, and has opener.js keep its login.

// biome-ignore lint/correctness/noUnusedVariables: site.js uses it.
const sending = (() => {
  /** @param {FromSite} message */
  const send = (message) => void chrome.runtime.sendMessage(message, () => void chrome.runtime.lastError); // Nothing answers.

  /** The way to courier.js, which only Chromium has. @type {{port: Port<Typed, true>, isOpen: boolean} | undefined} */
  let courier;

  /** It must be called well before a form is sent. */
  function prepare() {
    if (courier) return;
    const opened = { port: /** @type {Port<Typed, true>} */ (chrome.runtime.connect({ name: "courier" })), isOpen: false };
    opened.port.onMessage.addListener(() => (opened.isOpen = true));
    opened.port.onDisconnect.addListener(() => {
      void chrome.runtime.lastError;
      if (courier === opened) courier = undefined;
    });
    courier = opened;
  }

  /** Whether the owner has acted since a form was last read. If not, only the site's own handlers have changed it. */
  let hasActed = false;
  /** A form as it was at a tap that may have sent it. @type {{reading: ReturnType<typeof typed.read>, isCalledOff: () => boolean} | undefined} */
  let held;
  let watch = 0;

  function forget() {
    clearInterval(watch);
    held = undefined;
  }

  function acted() {
    hasActed = true;
    forget();
  }

  /** @param {ReturnType<typeof typed.read>} reading */
  function note({ logins, done }) {
    forget();
    done();
    hasActed &&= !logins.some(({ password, source }) => password || source === "vault");
    for (const login of logins) {
      if (courier?.isOpen) courier.port.postMessage(login);
      else send({ ask: "note", typed: login });
    }
  }

  const mayRead = () => hasActed && navigator.userActivation.isActive;

  /** @param {Element | undefined} from */
  function sent(from) {
    if (from && mayRead()) note(typed.read(fields.around(from)));
  }

  const release = () => held && !held.isCalledOff() && note(held.reading);

  /** The form counts as sent if the page goes, or takes the password away, before the owner does anything else. @param {Element | undefined} from */
  function maybeSent(from, isCalledOff = () => false) {
    if (!from || !mayRead()) return;
    forget();
    const found = fields.around(from);
    const password = fields.typedPassword(found);
    held = { reading: typed.read(found), isCalledOff };
    let looks = 60;
    const look = () => (fields.masked().some((box) => box.value === password) ? --looks || clearInterval(watch) : release());
    if (password) watch = setInterval(look, 500);
  }

  /** Many sites send a login by script, at a tap on anything. @param {Event} event @param {HTMLInputElement | undefined} from */
  function tapped(event, from) {
    const path = event.composedPath().filter((node) => node instanceof HTMLElement);
    const control = path.find((node) => node.matches("button, a[href], [role=button], input, select, textarea, label"));
    const isInput = control instanceof HTMLInputElement;
    if (control?.matches("input:not([type=submit], [type=button], [type=image]), select, textarea, label")) return;
    const words = `${(isInput ? control.value || control.alt : control?.textContent) ?? ""} ${control?.ariaLabel ?? ""}`;
    if (/\b(cancel|forgot)|^\P{L}*(go )?back\b/iu.test(words)) return;
    if (control instanceof HTMLAnchorElement && control.role !== "button") {
      const leadsAway = /^https?:/.test(control.href) && !control.getAttribute("href")?.startsWith("#");
      maybeSent(from, () => leadsAway && !event.defaultPrevented);
    } else if (/\p{L}/u.test(words) && !/\b(show|hide|reveal|toggle)\b/i.test(words)) sent(from);
    else maybeSent(from);
  }

  function leave() {
    release();
    courier?.port.disconnect(); // A page that is kept for Back loses its ports unannounced.
    courier = undefined;
  }

  return { send, prepare, acted, sent, maybeSent, tapped, release, leave };
})();
