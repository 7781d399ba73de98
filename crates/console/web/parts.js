// What all pages are made of. Whatever goes into `html` as a value becomes text, and never markup.

import { partiesOf } from "./accounts.js";
import { sleep } from "./api.js";
import { quantity } from "./directory.js";
import * as format from "./format.js";
import { useEffect, useState } from "./vendor/hooks.js";
import htm from "./vendor/htm.js";
import { h } from "./vendor/preact.js";

/** @type {(strings: TemplateStringsArray, ...values: unknown[]) => unknown} */
export const html = htm.bind(h);

/** However many changes are pushed, a page loads no more often than this. */
const CALM_MS = 250;
/** For what is never pushed: which nodes are silent, and funds that do not yet cover an instruction. */
const UNPUSHED_MS = 10_000;

export const link = (...path) => `#/${path.map(encodeURIComponent).join("/")}`;

/** @type {(part: string) => string} What `link` was given. Unlike `decodeURIComponent`, it takes any text. */
export const fromAddress = (part) => new URLSearchParams(`it=${part}`).get("it");

/**
 * Calls `load` now, and again `everyMs` after each answer, while the tab can be seen. The result has
 * the last `data` that came, and the `problem` if the latest call failed. If `nextChange` is given, it
 * also loads soon after the promise that this returns is kept.
 */
export function usePolled(load, inputs, everyMs = 1000, nextChange) {
  const key = JSON.stringify(inputs);
  const [result, setResult] = useState({});
  useEffect(() => {
    const stop = new AbortController();
    (async () => {
      let data;
      while (!stop.signal.aborted) {
        let problem;
        const changed = nextChange ? [Promise.all([nextChange(), sleep(CALM_MS)])] : [];
        try {
          if (!document.hidden || data === undefined) data = await load(stop.signal, data);
        } catch (error) {
          problem = error;
        }
        if (!stop.signal.aborted) setResult({ key, data, problem });
        await Promise.race([sleep(problem || document.hidden ? 1000 : everyMs), ...changed]);
      }
    })();
    return () => stop.abort();
  }, [key]);
  return result.key === key ? result : {};
}

/** As `usePolled`, for what follows from the changes of instructions that the party's stream pushes. */
export const useFollowed = (load, inputs, history) =>
  usePolled(load, inputs, UNPUSHED_MS, history.nextChange);

/** Shows a result's data, or that it is loading or has failed. Old data stays, marked as old. */
export function Loaded({ result: { data, problem }, what, children: show }) {
  if (data === undefined) {
    return problem
      ? html`<${Failed} title="Cannot load ${what}" problem=${problem} />`
      : html`<${Loading} what=${what} />`;
  }
  return html`
    ${
      problem &&
      html`<p class="stale" role="status">Not up to date. ${problem.message}</p>`
    }
    ${show(data)}
  `;
}

export const Loading = ({ what }) => html`
  <div class="state loading" role="status">
    <span class="spinner" />
    Loading ${what}…
  </div>
`;

export const Empty = ({ title, children }) => html`
  <div class="state empty">
    <strong>${title}</strong>
    <p>${children}</p>
  </div>
`;

export const Failed = ({ title, problem }) => html`
  <div class="state failed" role="alert">
    <strong>${title}</strong>
    <p>${problem.message}</p>
    <code>${problem.code}</code>
  </div>
`;

export function Heading({ title, badge, note, children }) {
  useEffect(() => void (document.title = `${title} · Harbourline`), [title]);
  return html`
    <header class="heading">
      <div>
        <h1>${title}</h1>
        ${badge}
        ${
          note &&
          html`<p>${note}</p>`
        }
      </div>
      <div class="actions">${children}</div>
    </header>
  `;
}

export const Card = ({ title, aside, children }) => html`
  <section class="card" aria-label=${title}>
    <header>
      <h2>${title}</h2>
      ${
        aside &&
        html`<div class="aside">${aside}</div>`
      }
    </header>
    ${children}
  </section>
`;

/**
 * Each column has a `title` and a `cell(row)`. At narrow widths a row becomes a block, in which each
 * cell is labelled with its title.
 */
export const Table = ({ columns, rows, rowKey }) => html`
  <table>
    <thead>
      <tr>
        ${columns.map((it) => html`<th scope="col" class=${it.kind}>${it.title}</th>`)}
      </tr>
    </thead>
    <tbody>
      ${rows.map(
        (row) => html`
          <tr key=${rowKey(row)}>
            ${columns.map(
              (it) => html`
                <td class=${it.kind} data-title=${it.title}><div>${it.cell(row)}</div></td>
              `,
            )}
          </tr>
        `,
      )}
    </tbody>
  </table>
`;

/** `tone` is good, bad, warning, busy or quiet. The words say as much as the colour. */
export const Badge = ({ tone, children }) => html`<span class="badge ${tone}">${children}</span>`;

const STATUSES = {
  STATUS_UNKNOWN: ["quiet"],
  STATUS_PENDING: ["busy", "In flight"],
  STATUS_ANNOUNCED: ["warning", "Announced, not received"],
  STATUS_COMMITTED: ["good"],
  STATE_ALLEGED: ["warning", "Awaits you"],
  STATE_UNMATCHED: ["warning"],
  STATE_PENDING: ["busy"],
  STATE_IN_FLIGHT: ["busy"],
  STATE_SETTLED: ["good"],
  STATE_CANCELLED: ["quiet"],
};

/** A trade's status, or an instruction's state. */
export function Status({ status }) {
  const [tone, name = format.words(status)] = STATUSES[status] ?? ["bad"];
  return html`<${Badge} tone=${tone}>${name}<//>`;
}

export const Hash = ({ hex }) => html`<code class="hash" title=${hex}>${hex.slice(0, 16)}…</code>`;

/** Isolated, so that a memo written right to left cannot reorder the figures around it. */
export const Memo = ({ text }) =>
  text &&
  html`<bdi class="memo">${text}</bdi>`;

export const Quantity = ({ leg, sign }) => html`
  <span class="quantity">${sign}${quantity(leg.amount, leg.instrument)}</span> ${leg.instrument}
  ${leg.lot && ` (lot ${leg.lot})`}
`;

const LEG_KINDS = { KIND_ISSUE: ", newly issued", KIND_REDEEM: ", redeemed" };

export const Leg = ({ leg }) => html`
  <div class="leg">
    <div>
      <${Quantity} leg=${leg} />
      ${LEG_KINDS[leg.kind]}
    </div>
    <div class="quiet">${leg.sender} → ${leg.receiver}</div>
    <${Memo} text=${leg.memo} />
  </div>
`;

/** A leg's sign for the party, and its ends but for the party's main account. */
function inBrief(leg, party) {
  const { kind, sender, receiver } = leg;
  const [sends, receives] = partiesOf(leg).map((it) => it === party);
  if (kind === "KIND_ISSUE" && sends) return ["", `issued to ${receiver}`];
  if (kind === "KIND_REDEEM" && receives && !sends) return ["", `redeemed from ${sender}`];
  if (sends === receives && kind !== "KIND_REDEEM" || !sends && !receives) return ["", `${sender} → ${receiver}`];
  if (sends) return ["−", `to ${receiver}${sender === party ? "" : `, out of ${sender}`}`];
  return ["+", `from ${sender}${receiver === party ? "" : `, into ${receiver}`}`];
}

/** Legs in brief, as they affect one party. */
export function Movements({ legs, party }) {
  const line = (leg) => {
    const [sign, whom] = inBrief(leg, party);
    return html`
      <div>
        <${Quantity} leg=${leg} sign=${sign} />${" "}
        <span class="quiet whole">${whom}</span>
      </div>
    `;
  };
  if (!legs.length)
    return html`<span class="quiet">None of your own</span>`;
  const more = legs.length - 3;
  return html`
    ${legs.slice(0, 3).map(line)}${
      more > 0 &&
      html`<div class="quiet">and ${more} more</div>`
    }
  `;
}

export const TradeLink = ({ page = "trades", submitter, trade_id }) => html`
  <a class="id" href=${link(page, submitter, trade_id)}>${trade_id}</a>
  ${" "}
  <span class="quiet whole">by ${submitter}</span>
`;
