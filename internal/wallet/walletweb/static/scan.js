// Reads a code from the camera: with the browser's BarcodeDetector if it has one, and otherwise by sending frames to
// the wallet process. The wallet joins the parts of a long code.

const FRAME_INTERVAL_MS = 80;
const MAX_FRAME_SIZE_PX = 1280;
// Some browsers have a detector that never finds anything, so the wallet also gets one frame in this many.
const FALLBACK_PERIOD = 8;

/** @typedef {{detect(source: HTMLVideoElement): Promise<{rawValue: string}[]>}} Detector */
/** @typedef {{code: string, read_count: number, part_count: number}} Progress */

const form = /** @type {HTMLFormElement} */ (document.getElementById("scan"));
const video = /** @type {HTMLVideoElement} */ (document.getElementById("camera"));
const partBar = /** @type {HTMLProgressElement} */ (document.getElementById("parts"));
const statusLine = /** @type {HTMLElement} */ (document.getElementById("camera-status"));
const startButton = /** @type {HTMLButtonElement} */ (document.getElementById("start-camera"));
const pasteSection = /** @type {HTMLDetailsElement} */ (document.getElementById("paste"));
const codeField = /** @type {HTMLTextAreaElement} */ (form.elements.namedItem("code"));
const fileField = /** @type {HTMLInputElement} */ (form.elements.namedItem("file"));
const messages = /** @type {Record<"allow" | "off" | "point" | "hold", string>} */ (statusLine.dataset);
const canvas = document.createElement("canvas");

/** @returns {Detector | null} */
function createDetector() {
  /** @type {(new (options: {formats: string[]}) => Detector) | undefined} */
  const BarcodeDetector = Reflect.get(window, "BarcodeDetector");
  try {
    return BarcodeDetector ? new BarcodeDetector({ formats: ["qr_code"] }) : null;
  } catch {
    return null;
  }
}

/** @returns {Promise<Blob | null>} */
function captureFrame() {
  const scale = Math.min(1, MAX_FRAME_SIZE_PX / Math.max(video.videoWidth, video.videoHeight));
  [canvas.width, canvas.height] = [video.videoWidth * scale, video.videoHeight * scale];
  canvas.getContext("2d")?.drawImage(video, 0, 0, canvas.width, canvas.height);
  return new Promise((resolve) => canvas.toBlob(resolve, "image/jpeg", 0.85));
}

/**
 * @param {Detector | null} detector
 * @param {number} frameIndex
 * @returns {Promise<Progress | null>}
 */
async function readFrame(detector, frameIndex) {
  const body = new FormData();
  const found = await detector?.detect(video).catch(() => undefined);
  if (found?.length) {
    body.set("code", found[0].rawValue);
  } else {
    const frame = !found || frameIndex % FALLBACK_PERIOD === 0 ? await captureFrame() : null;
    if (!frame) return null;
    body.set("file", frame);
  }
  return (await fetch("frame", { method: "POST", body })).json();
}

function stopCamera() {
  if (video.srcObject instanceof MediaStream) video.srcObject.getTracks().forEach((track) => track.stop());
  video.srcObject = null;
}

/** Waits for the user, so that a refused code, or Back, does not scan the same code in a loop. */
function pauseCamera() {
  stopCamera();
  [video.hidden, startButton.hidden, statusLine.textContent] = [true, false, ""];
}

async function startCamera() {
  [startButton.hidden, video.hidden, statusLine.textContent] = [true, false, messages.allow];
  try {
    video.srcObject = await navigator.mediaDevices.getUserMedia({ video: { facingMode: "environment", width: { ideal: MAX_FRAME_SIZE_PX } } });
    await video.play();
  } catch {
    pauseCamera();
    [pasteSection.open, statusLine.textContent] = [true, messages.off];
    return;
  }
  statusLine.textContent = messages.point;
  const detector = createDetector();
  for (let frameIndex = 1; video.srcObject; frameIndex++) {
    const progress = await readFrame(detector, frameIndex).catch(() => null);
    if (progress?.code && video.srcObject) {
      codeField.value = progress.code;
      navigator.vibrate?.(50);
      form.requestSubmit();
    } else if (progress?.part_count) {
      [partBar.hidden, partBar.max, partBar.value] = [false, progress.part_count, progress.read_count];
      statusLine.textContent = messages.hold;
    }
    await new Promise((resolve) => setTimeout(resolve, FRAME_INTERVAL_MS));
  }
}

startButton.addEventListener("click", startCamera);
fileField.addEventListener("change", () => form.requestSubmit());
form.addEventListener("submit", stopCamera);
addEventListener("pagehide", pauseCamera);
const navigation = /** @type {PerformanceNavigationTiming | undefined} */ (performance.getEntriesByType("navigation")[0]);
if ("paused" in video.dataset || navigation?.type === "back_forward") pauseCamera();
else startCamera();
