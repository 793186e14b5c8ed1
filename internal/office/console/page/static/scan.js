// Reads a phone's request code from the camera into its form. The console decodes the frames.

const FRAME_INTERVAL_MS = 100;
const MAX_FRAME_WIDTH_PX = 1280;

const canvas = document.createElement("canvas");

/**
 * @param {HTMLVideoElement} video
 * @returns {Promise<string>} the code, or "" if there is none yet
 */
async function readFrame(video) {
  const scale = Math.min(1, MAX_FRAME_WIDTH_PX / video.videoWidth);
  [canvas.width, canvas.height] = [video.videoWidth * scale, video.videoHeight * scale];
  canvas.getContext("2d")?.drawImage(video, 0, 0, canvas.width, canvas.height);
  /** @type {Blob | null} */
  const body = await new Promise((resolve) => canvas.toBlob(resolve, "image/jpeg", 0.85));
  const response = await fetch("/frame", { method: "POST", body, redirect: "error" });
  if (!response.ok) throw new Error(`the console answered with status ${response.status}`);
  return response.text();
}

/** @param {Element} scanner */
async function scanCode(scanner) {
  const video = /** @type {HTMLVideoElement} */ (scanner.querySelector("video"));
  const button = /** @type {HTMLButtonElement} */ (scanner.querySelector("button"));
  const codeField = /** @type {HTMLTextAreaElement} */ (scanner.querySelector("textarea"));
  const statusLine = /** @type {HTMLElement} */ (scanner.querySelector("[role=status]"));
  /** @type {MediaStream | undefined} */
  let stream;
  try {
    [button.hidden, video.hidden, codeField.value, statusLine.textContent] = [true, false, "", "Hold the phone's code in front of the camera."];
    video.srcObject = stream = await navigator.mediaDevices.getUserMedia({ video: { width: { ideal: MAX_FRAME_WIDTH_PX } } });
    await video.play();
    while (!codeField.value) {
      await new Promise((resolve) => setTimeout(resolve, FRAME_INTERVAL_MS));
      const code = await readFrame(video);
      codeField.value ||= code;
    }
    statusLine.textContent = "The code is read.";
  } catch (error) {
    statusLine.textContent = `Scanning failed (${error}). Choose a picture, or paste the code.`;
  } finally {
    stream?.getTracks().forEach((track) => track.stop());
    [button.hidden, video.hidden] = [false, true];
  }
}

for (const scanner of document.querySelectorAll(".scanner")) {
  scanner.querySelector("button")?.addEventListener("click", () => scanCode(scanner));
}
