const refreshIntervalMs = 5000;
const requestTimeoutMs = 20000;
// sessionStorage belongs to this tab, host and port. A cookie would reach other users' servers on this host.
const tokenKey = "admin-token";
let answeredAt = Date.now();

/** @param {string} id @param {Document} page @returns {HTMLElement} */
function getElement(id, page = document) {
  return /** @type {HTMLElement} */ (page.getElementById(id));
}

/** @param {string} id @param {string} text */
function showNotice(id, text) {
  getElement(id).textContent = text;
  getElement(id).hidden = text === "";
}

/** Moves the token of a login link out of the address bar. */
function loadToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(tokenKey, token);
    history.replaceState(null, "", location.pathname);
  }
  document.body.classList.toggle("authenticated", sessionStorage.getItem(tokenKey) !== null);
}

/** @param {string} path @param {RequestInit} options @returns {Promise<string>} */
async function fetchText(path, options) {
  const response = await fetch(path, options);
  const text = await response.text();
  if (response.status === 401) {
    sessionStorage.removeItem(tokenKey);
    loadToken();
  }
  if (!response.ok) {
    throw new Error(text);
  }
  return text;
}

async function refreshSections() {
  try {
    const text = await fetchText(location.pathname, { signal: AbortSignal.timeout(requestTimeoutMs) });
    const page = new DOMParser().parseFromString(text, "text/html");
    // A closed proposal would move another one's button under the pointer.
    const isAtButton = document.querySelector("button:enabled:is(:hover, :focus)") !== null;
    for (const id of isAtButton ? ["state", "members"] : ["state", "proposals", "members"]) {
      if (!getElement(id).isEqualNode(getElement(id, page))) {
        getElement(id).replaceChildren(...getElement(id, page).childNodes);
      }
    }
    document.title = page.title;
    answeredAt = Date.now();
    showNotice("stale", "");
  } catch (error) {
    showNotice("stale", `This page is ${Math.round((Date.now() - answeredAt) / 1000)} s old. ${error}`);
  }
}

async function refreshPeriodically() {
  await refreshSections();
  setTimeout(refreshPeriodically, refreshIntervalMs);
}

/** @param {HTMLButtonElement} button */
async function approveProposal(button) {
  button.disabled = true;
  showNotice("result", `Waiting for a block to hold the approval of proposal ${button.value}.`);
  try {
    await fetchText(`/proposals/${button.value}/approve`, { method: "POST", headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` } });
    showNotice("result", `Proposal ${button.value} is approved.`);
  } catch (error) {
    showNotice("result", `The approval of proposal ${button.value} is not confirmed. ${error}`);
  }
  await refreshSections();
}

getElement("proposals").addEventListener("click", (event) => {
  if (event.target instanceof HTMLButtonElement) {
    approveProposal(event.target);
  }
});
addEventListener("hashchange", loadToken);
loadToken();
setTimeout(refreshPeriodically, refreshIntervalMs);
