// The unlocked page: its sections, and what shows in all of them.

import { call, hasCode } from "./api.js";
import { leaveHome, onBack } from "./back.js";
import { banners, drawBanner } from "./banners.js";
import { button, coalesced, withKey } from "./controls.js";
import { devicesView } from "./devices.js";
import { badge, drawing, fill, h, keep, named } from "./dom.js";
import { recordsView } from "./list.js";
import { reviewView } from "./review.js";
import { brand } from "./screens.js";
import { summary, waiting } from "./standing.js";
import { dropOutdatedVerdict } from "./sync.js";
import { toolsView } from "./tools.js";

const icons = {
  Records: "M11 16a4 4 0 1 1-8 0 4 4 0 0 1 8 0M10 13 20 3M16 7l3.500 3.500",
  Review: "M5 21V4h14l-3 4.500 3 4.500H5",
  Devices: "M19 7V5H4v11h8M2 19h10M15 10h7v10h-7z",
  Tools: "M7 4v15M3 15l4 4 4-4M17 20V5M13 9l4-4 4 4",
  Lock: "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4",
};

/** @typedef {Exclude<keyof typeof icons, "Lock">} Section */

/** @param {() => unknown} lockNow */
export function shell(lockNow) {
  /** @type {Section} */
  let section = "Records";
  const records = recordsView(go);
  /** @type {Record<Section, View>} */
  const views = { Records: records, Review: reviewView(go), Devices: devicesView(), Tools: toolsView() };
  const [toReview, standing, notices, main] = [
    h("span"),
    h("div", { className: "standing", role: "status" }),
    h("div", { className: "banners", role: "alert" }),
    h("main"),
  ];
  /** @param {keyof typeof icons} name */
  const labelled = (name) => [drawing("icon", 24, icons[name]), h("span", {}, name)];
  const tabs = /** @type {Section[]} */ (Object.keys(views)).map((name, i) => ({
    name,
    tab: button([labelled(name), name === "Review" && toReview], () => go(name), "tab", `${i + 1}`),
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
    section = to;
    if (to !== "Records") leaveHome();
    for (const { name, tab } of tabs) tab.ariaCurrent = name === to ? "page" : null;
    fill(main, views[to].node);
    refresh();
  }
  go(section);
  onBack(() => {
    if (!main.isConnected) return;
    records.close();
    go("Records");
  });

  const lock = button(labelled("Lock"), lockNow, "tab lock", "l");
  const side = h(
    "header",
    {},
    brand(),
    h(
      "nav",
      {},
      tabs.map(({ tab }) => tab),
    ),
    standing,
    lock,
  );
  return { node: h("div", "shell", side, h("div", "content", notices, main)), refresh };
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
