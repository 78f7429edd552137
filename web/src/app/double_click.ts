// A click can move or replace its control, so the second click of a double click may hit another one. That is discarded.

const DOUBLE_CLICK_INTERVAL_MS = 500;
const DOUBLE_CLICK_DISTANCE_PX = 12;

const findControl = ({ target }: Event): Element | null => (target as Element).closest("button, a, .bearing-overlay");

export function guardDoubleClicks(): void {
  let lastClick: { event: MouseEvent; control: Element | null } | undefined;
  const discardStrayEvent = (event: MouseEvent): void => {
    const control = findControl(event);
    if (!control || !lastClick?.control || control === lastClick.control) return;
    const distancePx = Math.hypot(event.clientX - lastClick.event.clientX, event.clientY - lastClick.event.clientY);
    if (distancePx > DOUBLE_CLICK_DISTANCE_PX) return;
    event.preventDefault();
    event.stopPropagation();
  };
  const handleClick = (event: MouseEvent): void => {
    if (event.detail > 1) discardStrayEvent(event);
    else lastClick = { event, control: findControl(event) };
  };
  // The steering pad acts on this event, which has no click count.
  const handlePointerDown = (event: PointerEvent): void => {
    if (lastClick && event.timeStamp - lastClick.event.timeStamp <= DOUBLE_CLICK_INTERVAL_MS) discardStrayEvent(event);
  };
  addEventListener("click", handleClick, { capture: true });
  addEventListener("pointerdown", handlePointerDown, { capture: true });
}
