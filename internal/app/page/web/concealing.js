// Covers the secrets that are in clear text when the page goes out of sight. Whoever next picks up the phone may not be the owner.

/** @type {WeakMap<Element, () => unknown>} */
const covers = new WeakMap();

/** Has cover called each time, for as long as the element is on the page. @param {HTMLElement} element @param {() => unknown} cover */
export function whenHidden(element, cover) {
  element.dataset.secret = "";
  covers.set(element, cover);
}

document.addEventListener("visibilitychange", () => {
  if (document.hidden) for (const element of document.querySelectorAll("[data-secret]")) covers.get(element)?.();
});
