import type { ComponentChildren, JSX, TargetedPointerEvent, TargetedWheelEvent } from "preact";
import { useState } from "preact/hooks";

const MAX_SCALE = 8;
const SCALE_PER_WHEEL_PIXEL = 1.002;
const NO_ZOOM = { scale: 1, x: 0, y: 0 };

/** Magnifies the picture inside with the wheel, and pans it by dragging. `x` and `y` are fractions of the area's size. */
export function ZoomArea({ children }: { children: ComponentChildren }): JSX.Element {
  const [zoom, setZoom] = useState(NO_ZOOM);
  const applyZoom = (scale: number, x: number, y: number): void => {
    const clampOffset = (offset: number): number => Math.min(0, Math.max(1 - scale, offset));
    setZoom({ scale, x: clampOffset(x), y: clampOffset(y) });
  };
  const handleWheel = (event: TargetedWheelEvent<HTMLElement>): void => {
    event.preventDefault();
    const box = event.currentTarget.getBoundingClientRect();
    const [x, y] = [(event.clientX - box.left) / box.width, (event.clientY - box.top) / box.height];
    const scale = Math.min(MAX_SCALE, Math.max(1, zoom.scale * SCALE_PER_WHEEL_PIXEL ** -event.deltaY));
    applyZoom(scale, x - ((x - zoom.x) * scale) / zoom.scale, y - ((y - zoom.y) * scale) / zoom.scale);
  };
  const handlePointerMove = ({
    buttons,
    movementX,
    movementY,
    currentTarget,
  }: TargetedPointerEvent<HTMLElement>): void => {
    if (buttons !== 1) return;
    applyZoom(
      zoom.scale,
      zoom.x + movementX / currentTarget.clientWidth,
      zoom.y + movementY / currentTarget.clientHeight,
    );
  };
  const style = { "--zoom": `translate(${100 * zoom.x}%, ${100 * zoom.y}%) scale(${zoom.scale})` };
  return (
    <div class="zoom-area" style={style} onWheel={handleWheel} onPointerMove={handlePointerMove}>
      {children}
      {zoom.scale > 1 && <button onClick={() => setZoom(NO_ZOOM)}>Reset {zoom.scale.toFixed(1)}× zoom</button>}
    </div>
  );
}
