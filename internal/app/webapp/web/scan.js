// Reads an invitation's QR code with the camera. The pictures go only to the device in this tab's worker.

import { call } from "./api.js";
import { button, dialog } from "./controls.js";
import { h, hint, row } from "./dom.js";

/** The longest code has about 100 dots a side, and each needs a few pixels. */
const mostPixels = 960;
const pauseMs = 100;

/** @param {HTMLVideoElement} video */
function greysOf(video) {
  const scale = Math.min(1, mostPixels / Math.max(video.videoWidth, video.videoHeight));
  const [width, height] = [Math.floor(video.videoWidth * scale), Math.floor(video.videoHeight * scale)];
  const pen = h("canvas", { width, height }).getContext("2d", { willReadFrequently: true });
  if (!pen || !width || !height) return undefined;
  pen.drawImage(video, 0, 0, width, height);
  const { data } = pen.getImageData(0, 0, width, height);
  return { width, greys: new Uint8Array(width * height).map((_, i) => data[4 * i + 1] ?? 0) }; // Green will do.
}

/** @param {HTMLInputElement} into */
export async function scan(into) {
  const camera = await navigator.mediaDevices
    .getUserMedia({ video: { facingMode: "environment", width: { ideal: 1280 } } })
    .catch(() => Promise.reject(new Error("the camera is not allowed, or there is none. Paste the code instead")));
  const box = dialog("Scan the code");
  box.signal.addEventListener("abort", () => {
    for (const track of camera.getTracks()) track.stop();
  });
  const video = h("video", { className: "qr", srcObject: camera, muted: true, playsInline: true, autoplay: true });
  box.show(video, hint("Point the camera at the code on your other device."), row(button("Cancel", box.close)));
  try {
    while (!box.signal.aborted) {
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
      const picture = greysOf(video);
      const code = picture && (await call("scan", picture.width, { file: picture.greys, signal: box.signal }));
      if (!code) continue;
      into.value = code;
      return;
    }
  } finally {
    box.close();
  }
}
