import { timeOfDay } from "./dom.js";
import type { Point } from "./results.js";

/** A moment to draw a line at, in one of the style sheet's colours. */
export interface Mark {
  ms: number;
  tone: "bad" | "warn";
}

export interface Series {
  points: Point[];
  /** Dots, or else a line. */
  dots: boolean;
  marks: Mark[];
  endMs: number;
}

const MARGIN = { left: 4, right: 84, top: 10, bottom: 22 };
/** A new query's chart starts this wide, and widens as results come. */
const SHORTEST_SPAN_MS = 10_000;

/** For drawing only, so its prices may be rounded. `ms` is its start. */
export type Candle = Record<"ms" | "open" | "high" | "low" | "close", number>;

interface Frame {
  marks: Mark[];
  endMs: number;
  spanMs: number;
}

interface Plot {
  pen: CanvasRenderingContext2D;
  use: (tone: string) => void;
  x: (ms: number) => number;
  y: (value: number) => number;
}

/** Draws the axes that enclose `values`, and then has those drawn, if there are any. */
function drawFrame(
  canvas: HTMLCanvasElement,
  values: number[],
  { marks, endMs, spanMs }: Frame,
  draw: (plot: Plot) => void,
): void {
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const pen = canvas.getContext("2d")!;
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "12px system-ui, sans-serif";
  const style = getComputedStyle(canvas);
  const use = (tone: string) => (pen.strokeStyle = pen.fillStyle = style.getPropertyValue(`--${tone}`));

  if (values.length === 0) {
    use("quiet");
    pen.textAlign = "center";
    return pen.fillText("Nothing to chart", width / 2, height / 2);
  }
  const { ticks, decimals } = axis(Math.min(...values), Math.max(...values));
  const [low, high, right, bottom] = [ticks[0]!, ticks.at(-1)!, width - MARGIN.right, height - MARGIN.bottom];
  const x = (ms: number) => right - ((endMs - ms) / spanMs) * (right - MARGIN.left);
  const y = (value: number) => bottom - ((value - low) / (high - low)) * (bottom - MARGIN.top);

  const notation = Math.max(-low, high) >= 1e9 ? "compact" : "standard";
  const format = new Intl.NumberFormat("en", { notation, maximumFractionDigits: Math.max(decimals, 3) });
  for (const tick of ticks) {
    use("rule");
    pen.fillRect(MARGIN.left, Math.round(y(tick)), right - MARGIN.left, 1);
    use("quiet");
    pen.fillText(format.format(tick), right + 8, y(tick) + 4, MARGIN.right - 8);
  }
  pen.textAlign = "center";
  const stepMs = Math.ceil((spanMs * 80) / right / 5000) * 5000;
  for (let ms = endMs - (endMs % stepMs); x(ms) > 30; ms -= stepMs)
    pen.fillText(timeOfDay(ms), x(ms), height - 4);
  for (const mark of marks.filter((mark) => mark.ms >= endMs - spanMs)) {
    use(mark.tone);
    // A failover follows each lie at once, so it stands beside it.
    pen.fillRect(Math.round(x(mark.ms)) + (mark.tone === "warn" ? 3 : 0), MARGIN.top, 2, bottom - MARGIN.top);
  }
  draw({ pen, use, x, y });
}

export function drawChart(canvas: HTMLCanvasElement, { points, dots, marks, endMs }: Series): void {
  const spanMs = Math.max(endMs - (points[0]?.ms ?? endMs), SHORTEST_SPAN_MS);
  const values = points.flatMap((point) => point.value ?? []);
  drawFrame(canvas, values, { marks, endMs, spanMs }, ({ pen, use, x, y }) => {
    use("accent");
    [pen.lineWidth, pen.lineJoin] = [2, "round"];
    let joined = false;
    for (const { ms, value } of points) {
      if (value !== undefined) {
        if (dots || !joined) pen.fillRect(x(ms) - 1.5, y(value) - 1.5, 3, 3);
        if (!dots) pen[joined ? "lineTo" : "moveTo"](x(ms), y(value));
      }
      joined = value !== undefined;
    }
    pen.stroke();
  });
}

export function drawCandles(
  canvas: HTMLCanvasElement,
  candles: Candle[],
  eachMs: number,
  frame: Frame,
): void {
  const values = candles.flatMap(({ high, low }) => [high, low]);
  drawFrame(canvas, values, frame, ({ pen, use, x, y }) => {
    for (const { ms, open, high, low, close } of candles) {
      const [middle, width] = [x(ms + eachMs / 2), 0.7 * (x(ms + eachMs) - x(ms))];
      use(close < open ? "bad" : "good");
      pen.fillRect(middle - 0.5, y(high), 1, y(low) - y(high));
      pen.fillRect(middle - width / 2, y(open), width, y(close) - y(open) || 1);
    }
  });
}

/** A few round values that enclose a range. */
function axis(low: number, high: number): { ticks: number[]; decimals: number } {
  const rough = high > low ? Math.max((high - low) / 4, Math.abs(high) / 1e12) : Math.abs(high) / 1e3 || 1;
  const power = Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** power).find((step) => step >= rough) ?? rough;
  const [first, last] = [Math.ceil(low / step) - 1, Math.floor(high / step) + 1];
  const ticks = Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
  return { ticks, decimals: Math.min(Math.max(-power, 0), 20) };
}
