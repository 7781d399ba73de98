// The cautions of a review, as the user sees and waives them.

import { Loaded, html, usePolled } from "../parts.js";
import { useState } from "../vendor/hooks.js";
import { References } from "./lookup.js";

/** @import { Caution, Report } from "./cautions.js" */

const EXAMINE_EVERY_MS = 5000;

/**
 * A waiver holds for the words and the trades that the user saw, and for no others.
 *
 * @type {(caution: Caution) => string}
 */
const identity = ({ text, waiver, trades }) =>
  JSON.stringify([text, waiver, trades?.map((it) => `${it.submitter} ${it.trade_id}`).sort()]);

/** @param {{caution: Caution, isWaived: boolean, onToggle: () => void}} props */
const Warning = ({ caution: { text, trades, waiver }, isWaived, onToggle }) => html`
  <div class="caution" role="status">
    <p>${text}</p>
    ${trades && html`<${References} trades=${trades} />`}
    ${
      waiver &&
      html`
        <label class="choice">
          <input type="checkbox" checked=${isWaived} onChange=${onToggle} />
          <strong>${waiver}</strong>
        </label>
      `
    }
  </div>
`;

/**
 * `recheck` examines once more, just before a send. It gives the report only if all of it is waived.
 *
 * @param {(signal?: AbortSignal) => Promise<Report>} examine
 * @param {object} subject What is examined.
 * @returns {{report?: Report, isClear: boolean, warnings: unknown, recheck: () => Promise<Report | undefined>}}
 */
export function useCautions(examine, subject) {
  const [[round, setRound], [waived, setWaived]] = [useState(0), useState({})];
  const result = usePolled(examine, [subject, round], EXAMINE_EVERY_MS);
  const isWaived = (/** @type {Caution} */ caution) => !!waived[identity(caution)];
  /** @type {Caution[]} */
  const cautions = result.data?.cautions ?? [];
  const warnings = html`
    ${!result.data && html`<${Loaded} result=${result} what="other entries of this deal" />`}
    ${result.data?.gap && html`<p class="quiet">${result.data.gap}</p>`}
    ${cautions.map(
      (caution) => html`
        <${Warning}
          caution=${caution}
          isWaived=${isWaived(caution)}
          onToggle=${() => setWaived({ ...waived, [identity(caution)]: !isWaived(caution) })}
        />
      `,
    )}
  `;
  const recheck = async () => {
    const fresh = await examine();
    if (fresh.cautions.every(isWaived)) return fresh;
    setRound(round + 1);
    return undefined;
  };
  return { report: result.data, isClear: !!result.data && cautions.every(isWaived), warnings, recheck };
}
