// The unlocked page: its sections, and what shows in all of them.

import { call, hasCode } from "./api.js";
import { stepIn, stepOut } from "./back.js";
import { banners, drawBanner } from "./banners.js";
import { button, coalesced, harmless, withKey } from "./controls.js";
import { devicesView } from "./devices.js";
import { badge, fill, h, keep, named } from "./dom.js";
import { icon } from "./icons.js";
import { recordsView } from "./list.js";
import { reviewView } from "./review.js";
import { brand } from "./screens.js";
import { summary, waiting } from "./standing.js";
import { dropOutdatedVerdict } from "./sync.js";
import { toolsView } from "./tools.js";

/** @typedef {"Records" | "Review" | "Devices" | "Tools"} Section */

/** @param {() => unknown} lockNow */
export function shell(lockNow) {
  /** @type {Section} */
  let section = "Records";
  const records = recordsView(go);
  /** @type {Record<Section, View>} */
  const views = { Records: records, Review: reviewView(go), Devices: devicesView(), Tools: toolsView(() => refresh()) };
  const [toReview, standing, notices, main] = [
    h("span"),
    h("div", { className: "standing", role: "status" }),
    h("div", { className: "banners", role: "alert" }),
    h("main"),
  ];
  /** @param {Section | "Lock"} name */
  const labelled = (name) => [icon(name), h("span", {}, name)];
  /** @param {Section} name */
  function press(name) {
    go(name);
    records.toList();
  }
  const tabs = /** @type {Section[]} */ (Object.keys(views)).map((name, i) => ({
    name,
    tab: harmless(button([labelled(name), name === "Review" && toReview], () => press(name), "tab", `${i + 1}`)),
  }));

  async function load() {
    const o = await call("overview", {});
    dropOutdatedVerdict(o);
    const tone = o.alarms?.length ? "alarm" : "warning";
    keep(toReview, waiting(o) ? [[waiting(o), tone]] : [], ([n]) => badge(tone, `${n}`));
    keep(standing, [{ device: o.device, ...summary(o) }], (s) => button([named(s.device), badge(s.tone, s.text)], () => go("Devices"), "tab"));
    keep(notices, banners(o, section === "Review"), (banner) => drawBanner(banner, go));
    await views[section].refresh(o);
  }
  // The event that says so is on its way, if the vault has just been locked.
  const refresh = coalesced(() => load().catch((error) => (hasCode(error, "locked") ? undefined : Promise.reject(error))));

  /** @param {Section} to */
  function go(to) {
    if (to === section && main.firstChild) return;
    section = to;
    if (to === "Records") stepOut(main);
    else stepIn(main, () => go("Records"));
    for (const { name, tab } of tabs) tab.ariaCurrent = name === to ? "page" : null;
    fill(main, views[to].node);
    main.scrollTop = 0;
    refresh();
  }
  go(section);

  const sections = h("nav", { ariaLabel: "Sections" }, [tabs.map(({ tab }) => tab), button(labelled("Lock"), lockNow, "tab lock", "l")]);
  const node = h("div", "shell", h("header", {}, brand(), standing), sections, h("aside", {}, records.shelves), h("div", "content", notices, main));
  return { node, refresh };
}

let touched = 0;

/** Keeps the vault from locking while its owner is at work on the page, as in a long edit. */
function touch() {
  if (!document.querySelector(".shell") || Math.abs(Date.now() - touched) < 2000) return;
  touched = Date.now();
  call("touch", {}).catch(() => {});
}

addEventListener("pointerdown", touch);
addEventListener("keydown", (event) => {
  touch();
  const typing = document.activeElement?.matches("input, textarea, select") || document.querySelector("dialog");
  if (typing || event.ctrlKey || event.metaKey || event.altKey) return;
  const key = event.key === "/" ? "1" : event.key;
  const control = withKey(key);
  if (!control) return;
  event.preventDefault();
  control.click();
  const search = document.getElementById("search");
  if (event.key !== "/" || !(search instanceof HTMLInputElement)) return;
  search.focus();
  search.select();
});
