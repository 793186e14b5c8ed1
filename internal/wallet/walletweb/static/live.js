// Keeps a page up to date without reloading it, shows times in the phone's zone, and cycles the parts of a long code.

const POLL_INTERVAL_MS = 1000;
const PART_INTERVAL_MS = 400;
const CONTROLS = "a, button, summary, input";

/** @param {Document} page */
function localizeTimes(page) {
  const { lang, dataset } = document.documentElement;
  // Keep the browser's region if it has the page's language. Digits are those of amounts and account numbers.
  const locale = navigator.language.startsWith(lang) ? navigator.language : lang;
  for (const element of page.querySelectorAll("time")) {
    const time = new Date(element.dateTime);
    const isToday = time.toDateString() === new Date().toDateString();
    const day = isToday ? dataset.today : time.toLocaleDateString(locale, { day: "numeric", month: "short", year: "numeric", numberingSystem: "latn" });
    element.textContent = `${day} ${time.toLocaleTimeString(locale, { timeStyle: "short", numberingSystem: "latn" })}`;
  }
}

/** @param {Node} node @returns {boolean} */
function hasControl(node) {
  return node instanceof Element && (node.matches(CONTROLS) || node.querySelector(CONTROLS) !== null);
}

/**
 * Makes current equal to next, and keeps the nodes that already are, with their focus and scroll position. An element
 * whose data-static value is unchanged is left as the user has it.
 * @param {ChildNode} current
 * @param {ChildNode} next
 * @returns {boolean} whether a control was replaced
 */
function updateNode(current, next) {
  if (current instanceof HTMLElement && next instanceof HTMLElement && current.tagName === next.tagName) {
    if (current.tagName === "NOSCRIPT" || (current.dataset.static && current.dataset.static === next.dataset.static)) return false;
  }
  if (current.isEqualNode(next)) return false;
  if (!current.cloneNode(false).isEqualNode(next.cloneNode(false)) || current.childNodes.length !== next.childNodes.length) {
    current.replaceWith(next);
    return hasControl(current) || hasControl(next);
  }
  const nextChildren = [...next.childNodes];
  return [...current.childNodes].map((child, index) => updateNode(child, nextChildren[index])).includes(true);
}

// The first update after the user has returned to the page counts as opening it.
let wasHidden = false;

/** @returns {Promise<boolean>} whether the wallet answered, and not another program that has taken its port */
async function updatePage() {
  const isReopened = wasHidden;
  wasHidden = false;
  const response = await fetch(location.href, { headers: isReopened ? {} : { "Live-Update": "1" } });
  const next = new DOMParser().parseFromString(await response.text(), "text/html");
  if (next.documentElement.dataset.run !== document.documentElement.dataset.run) return false;
  localizeTimes(next);
  // A wait continues only if it ends before the user's eyes, and not when Back or a return to the app shows it again.
  const continues = !isReopened && document.getElementById("waiting") !== null;
  for (const selector of document.querySelector("[data-live]") ? ["header", "main"] : ["header"]) {
    const [current, replacement] = [document.querySelector(selector), next.querySelector(selector)];
    if (current && replacement && updateNode(current, replacement) && selector === "main") dispatchEvent(new Event("controlschange"));
  }
  const form = document.querySelector("[data-continue]");
  if (continues && form instanceof HTMLFormElement) form.requestSubmit();
  return true;
}

async function pollWallet() {
  if (!document.hidden) {
    const isRunning = await updatePage().catch(() => false);
    document.body.classList.toggle("stopped", !isRunning);
    for (const element of document.querySelectorAll("header, main")) element.toggleAttribute("inert", !isRunning);
    document.getElementById("stopped")?.toggleAttribute("hidden", isRunning);
  }
  setTimeout(pollWallet, POLL_INTERVAL_MS);
}

let partTick = 0;
function showNextPart() {
  partTick++;
  for (const code of document.querySelectorAll(".qr")) {
    [...code.children].forEach((part, index, parts) => part.classList.toggle("shown", index === partTick % parts.length));
    code.classList.add("cycling");
  }
}

addEventListener("click", async (event) => {
  const button = event.target;
  const source = button instanceof HTMLElement && document.getElementById(button.dataset.copy ?? "");
  if (button instanceof HTMLElement && source instanceof HTMLTextAreaElement) {
    source.select();
    const { copied = "", refused = "" } = button.dataset;
    button.textContent = await navigator.clipboard.writeText(source.value).then(() => copied, () => refused);
  }
});

document.addEventListener("visibilitychange", () => { wasHidden ||= document.hidden; });

// Back must neither show the recovery phrase nor restore a typed secret.
addEventListener("pagehide", () => {
  document.querySelector("[data-private]")?.remove();
  for (const field of document.querySelectorAll("[type=password], [data-secret]")) {
    if (field instanceof HTMLInputElement || field instanceof HTMLTextAreaElement) field.value = field.defaultValue = "";
  }
});

// Back restores a review from the browser's memory, although it may have been confirmed since.
addEventListener("pageshow", (event) => { if (event.persisted && document.querySelector("#confirm, #waiting, main:not(:has(*))")) location.reload(); });

localizeTimes(document);
setInterval(showNextPart, PART_INTERVAL_MS);
setTimeout(pollWallet, POLL_INTERVAL_MS);
