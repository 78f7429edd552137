// Runs in the page. Records the pixels and the label of every picture at every repaint.
const { document, requestAnimationFrame } = globalThis;
const context = new globalThis.OffscreenCanvas(16, 9).getContext("2d", { willReadFrequently: true });
context.imageSmoothingEnabled = false;
globalThis.pixelSamples = [];
globalThis.pixelProbeSelector = ".picture";

function samplePictures(labelUtcMs) {
  for (const picture of document.querySelectorAll(`${globalThis.pixelProbeSelector}:has(.age)`)) {
    const source = picture.querySelector("video, canvas");
    if (!source) continue;
    context.drawImage(source, 0, 0, 16, 9);
    globalThis.pixelSamples.push({
      camera: Number(picture.dataset.camera),
      state: picture.dataset.state,
      notice: picture.querySelector(".notice strong")?.textContent,
      cells: [...context.getImageData(0, 0, 16, 9).data.filter((_, index) => index % 4 === 1)],
      width: source.videoWidth ?? source.width,
      labelAgeMs: 1000 * parseFloat(picture.querySelector(".age").textContent),
      labelUtcMs,
      pixelUtcMs: Date.now(),
    });
  }
  // This callback precedes the console's, so the next one sees labels that were computed after this moment.
  const nowMs = Date.now();
  requestAnimationFrame(() => samplePictures(nowMs));
}
samplePictures(0);
