import type { ComponentChildren, JSX, TargetedPointerEvent, TargetedWheelEvent } from "preact";
import { useRef, useState } from "preact/hooks";
import type { Point } from "../map/map_painter";

const MAX_SCALE = 8;
const SCALE_PER_WHEEL_PIXEL = 1.002;
const MIN_DRAG_PX = 6;
const NO_ZOOM = { scale: 1, x: 0, y: 0 };

const getEventPoint = (event: MouseEvent): Point => ({ x: event.clientX, y: event.clientY });
const measureDistance = (from: Point, to: Point): number => Math.hypot(to.x - from.x, to.y - from.y);

/** Magnifies the picture inside with the wheel or a pinch, and pans it by dragging. */
export function ZoomArea({ children }: { children: ComponentChildren }): JSX.Element {
  /** `x` and `y` are fractions of the area's size. */
  const [zoom, setZoom] = useState(NO_ZOOM);
  const gesture = useRef({ pointers: new Map<number, Point>(), distancePx: 0 }).current;

  /** Scales by `factor`, and moves what was at the screen position `from` to `to`. */
  const transformView = (area: Element, factor: number, from: Point, to: Point): void => {
    const { left, top, width, height } = area.getBoundingClientRect();
    setZoom((previous) => {
      const scale = Math.min(MAX_SCALE, Math.max(1, previous.scale * factor));
      const moveOffset = (offset: number, fromFraction: number, toFraction: number): number =>
        Math.min(0, Math.max(1 - scale, toFraction - ((fromFraction - offset) * scale) / previous.scale));
      return {
        scale,
        x: moveOffset(previous.x, (from.x - left) / width, (to.x - left) / width),
        y: moveOffset(previous.y, (from.y - top) / height, (to.y - top) / height),
      };
    });
  };
  const handleWheel = (event: TargetedWheelEvent<HTMLElement>): void => {
    event.preventDefault();
    const point = getEventPoint(event);
    transformView(event.currentTarget, SCALE_PER_WHEEL_PIXEL ** -event.deltaY, point, point);
  };
  const handlePointerDown = (event: PointerEvent): void => {
    gesture.pointers.set(event.pointerId, getEventPoint(event));
    gesture.distancePx = 0;
  };
  const handlePointerMove = (event: TargetedPointerEvent<HTMLElement>): void => {
    const [from, to] = [gesture.pointers.get(event.pointerId), getEventPoint(event)];
    if (!from) return;
    const [, other] = [...gesture.pointers].find(([id]) => id !== event.pointerId) ?? [];
    gesture.pointers.set(event.pointerId, to);
    gesture.distancePx += measureDistance(from, to);
    const factor = other ? measureDistance(other, to) / Math.max(measureDistance(other, from), 1) : 1;
    transformView(event.currentTarget, factor, from, to);
  };
  const handlePointerEnd = (event: PointerEvent): void => void gesture.pointers.delete(event.pointerId);
  return (
    <div
      class="zoom-area"
      data-zoomed={zoom.scale > 1}
      style={{ "--zoom": `translate(${100 * zoom.x}%, ${100 * zoom.y}%) scale(${zoom.scale})` }}
      onWheel={handleWheel}
      onPointerDown={handlePointerDown}
      onPointerMove={handlePointerMove}
      onPointerUp={handlePointerEnd}
      onPointerLeave={handlePointerEnd}
      // The end of a drag must not take a bearing.
      onClickCapture={(event) => event.detail > 0 && gesture.distancePx > MIN_DRAG_PX && event.stopPropagation()}
    >
      {children}
      {zoom.scale > 1 && <button onClick={() => setZoom(NO_ZOOM)}>Reset {zoom.scale.toFixed(1)}× zoom</button>}
    </div>
  );
}
