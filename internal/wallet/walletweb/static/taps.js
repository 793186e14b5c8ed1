// Makes a double tap do what one tap does. The second tap lands on whatever has taken the first control's place, on
// this page or the next, so the last tap is kept in sessionStorage. This script blocks rendering for that reason.
"use strict";
{
  const TAP_INTERVAL_MS = 500;
  const TAP_DISTANCE_PX = 60;
  // A control that appears under the finger is ignored for this long, however slow the page was.
  const SETTLE_MS = 350;
  const SLOW_PAGE_MS = 3000;
  const CONTROLS = "a, button, summary, .check, .upload";

  /** @typedef {{x: number, y: number, time: number, page: number, isTouch: boolean}} Tap */

  let shownAt = Date.now();
  let changedAt = 0;
  addEventListener("pageshow", () => { shownAt = Date.now(); });
  addEventListener("controlschange", () => { changedAt = Date.now(); });

  /** @type {Tap | null} */
  let lastTap = null;
  try {
    lastTap = JSON.parse(sessionStorage.getItem("lastTap") ?? "null");
  } catch {
    // Without storage, the previous page's tap can have been anywhere.
    changedAt = shownAt + TAP_INTERVAL_MS - SETTLE_MS;
  }

  /** @param {MouseEvent} event @returns {boolean} */
  const isSecondTap = (event) => {
    const now = Date.now();
    if (now - changedAt < SETTLE_MS) return true;
    if (!lastTap) return false;
    const isNewPage = lastTap.page !== performance.timeOrigin;
    // On a touch screen the zoom and the keyboard can change with the page, so positions do not compare.
    const isNear = (isNewPage && lastTap.isTouch) || Math.hypot(event.clientX - lastTap.x, event.clientY - lastTap.y) <= TAP_DISTANCE_PX;
    const elapsed = Math.abs(now - lastTap.time);
    return isNear && (elapsed < TAP_INTERVAL_MS || (isNewPage && elapsed < SLOW_PAGE_MS && now - shownAt < SETTLE_MS));
  };

  // Preventing mousedown keeps the second tap from focusing a field.
  addEventListener("mousedown", (event) => { if (isSecondTap(event)) event.preventDefault(); }, true);

  /** @type {Element | null} */
  let forwardedControl = null;
  addEventListener("click", (event) => {
    // A label forwards its click to its field, and a key press has no position.
    if (event.target === forwardedControl || event.detail === 0 || !(event.target instanceof Element)) {
      forwardedControl = null;
      return;
    }
    if (isSecondTap(event)) {
      event.preventDefault();
      event.stopImmediatePropagation();
    } else if (event.target.closest(CONTROLS)) {
      const control = event.target.closest("label")?.control ?? null;
      forwardedControl = control === event.target ? null : control;
    } else {
      return;
    }
    lastTap = { x: event.clientX, y: event.clientY, time: Date.now(), page: performance.timeOrigin, isTouch: event.pointerType !== "mouse" };
    try {
      sessionStorage.setItem("lastTap", JSON.stringify(lastTap));
    } catch {
      // The next page then ignores every early tap.
    }
  }, true);
}
