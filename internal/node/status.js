// A reload of the page would hang on a frozen validator and leave its last rows on the screen.
const refreshIntervalMs = 2000;
const requestTimeoutMs = 3000;
let answeredAt = Date.now();

function setTitle(title) {
  document.title = title;
  document.querySelector("h1").textContent = title;
}

async function refreshRows() {
  const notice = document.getElementById("stale");
  try {
    const response = await fetch("/", { cache: "no-store", signal: AbortSignal.timeout(requestTimeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    document.querySelector("table").replaceChildren(...page.querySelector("table").children);
    setTitle(page.title);
    answeredAt = Date.now();
    notice.hidden = true;
  } catch {
    const ageSeconds = Math.round((Date.now() - answeredAt) / 1000);
    notice.textContent = `The validator does not answer. The rows below are ${ageSeconds} s old.`;
    notice.hidden = false;
    setTitle(document.title.replace(/: [^:]*$/, ": no answer"));
  }
  setTimeout(refreshRows, refreshIntervalMs);
}

setTimeout(refreshRows, refreshIntervalMs);
