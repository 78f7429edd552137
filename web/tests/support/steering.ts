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

/** The position in the camera view's picture at fractions of its width and height. */
export async function locatePicturePoint(page: Page, x: number, y: number): Promise<[number, number]> {
  const box = (await page.locator(".bearing-overlay > [data-active=true]").boundingBox())!;
  return [box.x + x * box.width, box.y + y * box.height];
}
