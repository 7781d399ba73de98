// Small charts of the last two minutes. The plot stretches, so the labels are ordinary text.

import { html } from "./parts.js";

/** The least of 1, 2, 4, 10, 20... that is no less than `value`. Its half is round too. */
function ceiling(value) {
  const decade = 10 ** Math.floor(Math.log10(value));
  return decade * [1, 2, 4, 6, 10].find((step) => step * decade >= value);
}

/** Each series has a `name`, a `tone` and `values`, oldest first, in which a gap is `undefined`. */
export function Chart({ title, figure, caption, kind, series, label, least }) {
  const slots = series[0].values.map((_, slot) => series.map((it) => it.values[slot] ?? 0));
  const height = (slot) => (kind === "bars" ? slot.reduce((a, b) => a + b) : Math.max(...slot));
  const top = ceiling(Math.max(least, ...slots.map(height)));
  const y = (value) => (100 - (100 * value) / top).toFixed(2);

  const bars = (_, layer) =>
    slots.map((slot, x) => {
      const base = height([0, ...slot.slice(0, layer)]);
      return slot[layer] ? `M${x + 0.12} ${y(base)}V${y(base + slot[layer])}h0.76V${y(base)}z` : "";
    });
  // Each run starts with a stroke of no length, so that a value between two gaps shows as a dot.
  const line = ({ values }) =>
    values.map((value, x) => {
      if (value === undefined) return "";
      return `${values[x - 1] === undefined ? "M" : "L"}${x + 0.5} ${y(value)}h0`;
    });

  return html`
    <section class="card chart" aria-label=${title}>
      <h2>${title}</h2>
      <p class="figure">
        <strong>${figure}</strong>${" "}
        <span class="quiet">${caption}</span>
      </p>
      <div class="plot" aria-hidden="true">
        <div class="scale">
          ${[top, top / 2].map((it) => html`<span>${label(it)}</span>`)}
          <span>0</span>
        </div>
        <svg viewBox="0 0 ${slots.length} 100" preserveAspectRatio="none">
          <path class="grid" d=${[0, 50, 100].map((at) => `M0 ${at}H${slots.length}`).join("")} />
          ${series.map(
            (it, layer) => html`
              <path
                class="${kind} ${it.tone}"
                d=${(kind === "bars" ? bars : line)(it, layer).join("")}
              />
            `,
          )}
        </svg>
        <div class="span">
          <span>2 min ago</span>
          <span>now</span>
        </div>
      </div>
      <p class="legend">
        ${series.map((it) => html`<span class=${it.tone}>${it.name}</span>`)}
      </p>
    </section>
  `;
}
