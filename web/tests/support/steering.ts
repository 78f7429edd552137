import type { Page } from "playwright-core";

/** Defines readPicture(), which returns the brightness of the camera view's live picture in 64 x 36 cells. */
export const PICTURE_READER = `
  const context = new OffscreenCanvas(64, 36).getContext("2d", { willReadFrequently: true });
  const video = document.querySelector(".camera-view video");
  const readPicture = () => {
    context.drawImage(video, 0, 0, 64, 36);
    return [...context.getImageData(0, 0, 64, 36).data.filter((_, index) => index % 4 === 1)];
  };`;

/** Sensor noise changes no cell this much. A crest that crosses one does. */
export const hasPictureMoved = (before: number[], after: number[]) =>
  after.filter((value, index) => Math.abs(value - before[index]!) > 24).length >= 10;

export const readPicture = (page: Page) => page.evaluate<number[]>(`{ ${PICTURE_READER} readPicture() }`);

/** Runs in the page. Returns the smoke's fraction of the width: the reddest point of the middle row, if it is red. */
export function findSmokeColumn(video: HTMLVideoElement) {
  const { videoWidth: width, videoHeight: height } = video;
  const context = new OffscreenCanvas(width, height).getContext("2d")!;
  context.drawImage(video, 0, 0);
  const { data } = context.getImageData(0, height / 2, width, 1);
  const redness = Array.from({ length: width }, (_, column) => data[4 * column]! - data[4 * column + 2]!);
  const maxRedness = Math.max(...redness);
  return maxRedness > 0 ? redness.indexOf(maxRedness) / width : null;
}

/** The position in the camera view's picture at fractions of its width and height. */
export async function locatePicturePoint(page: Page, x: number, y: number): Promise<[number, number]> {
  const box = (await page.locator(".bearing-overlay > [data-active=true]").boundingBox())!;
  return [box.x + x * box.width, box.y + y * box.height];
}
