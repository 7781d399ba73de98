import { partiesOf } from "../accounts.js";
import { unconfirmedSends } from "../api.js";
import * as format from "../format.js";
import {
  Card,
  Empty,
  Heading,
  Loaded,
  Movements,
  Status,
  Table,
  TradeLink,
  html,
  link,
  useFollowed,
} from "../parts.js";
import { useState } from "../vendor/hooks.js";

export const isOpen = ({ state }) => /_(ALLEGED|UNMATCHED|MISMATCHED|PENDING)$/.test(state);

export const standing = ({ allegements }) => allegements.filter((it) => !it.withdrawn);

/** The party's own legs or, until it has instructed, those that the others say it has. */
export const legsOf = (it) => (it.legs.length ? it.legs : standing(it).flatMap(({ legs }) => legs));

/** The earliest settle-by time or expiry of the party and of those that it depends on, if there is one. */
export function dueBy(instruction) {
  const { legs, sides, state } = instruction;
  const named = [...sides, ...legs.flatMap(partiesOf)];
  const others = standing(instruction).filter(
    (it) => state === "STATE_ALLEGED" || named.includes(it.from),
  );
  const terms = [instruction, ...others].flatMap((it) => [it.settle_by, it.expires_at]);
  return terms.filter((offset) => offset !== "0").sort((a, b) => a - b)[0];
}

/**
 * Whether the party has yet to give its legs or, as the coordinator, its sides. An instruction that
 * names the sides looks the same without its coordination, so an unconfirmed send counts as well.
 */
export function awaitsParty(instruction) {
  const { party, coordinator, trade_id, state, legs, sides } = instruction;
  if (state === "STATE_ALLEGED") return true;
  if (party !== coordinator || !isOpen(instruction)) return false;
  if (!legs.length) return sides.includes(party);
  const address = link("instructions", coordinator, trade_id);
  return !sides.length || unconfirmedSends(party).all().has(address);
}

export function obstacles(instruction) {
  if (instruction.state === "STATE_ALLEGED") return `${instruction.party} to instruct`;
  const coordinates = instruction.coordinator === instruction.party;
  const words = ({ kind, text }) => (kind === "KIND_OTHERS" && coordinates ? "another side" : text);
  return instruction.waiting_for.map(words).join(", and for ");
}

export function Match({ instruction }) {
  const { state, coordinator, trade_id } = instruction;
  const words = state === "STATE_ALLEGED" ? "Review and match" : "Review and complete";
  return (
    awaitsParty(instruction) &&
    html`<a class="button" href=${link("instruct", coordinator, trade_id)}>${words}</a>`
  );
}

function Listing({ party, mayAct, instructions }) {
  const waitingFor = (row) =>
    mayAct && awaitsParty(row)
      ? html`<${Match} instruction=${row} />`
      : row.problem
        ? format.words(row.problem.code)
        : obstacles(row) || "–";
  const columns = [
    {
      title: "Instruction",
      kind: "lead",
      cell: (row) => html`
        <${TradeLink} ...${row} page="instructions" submitter=${row.coordinator} />
      `,
    },
    {
      title: "Your legs",
      cell: (row) => html`<${Movements} legs=${legsOf(row)} party=${party} />`,
    },
    {
      title: "State",
      cell: (row) => html`<${Status} status=${row.state} />`,
    },
    { title: "Waiting for", cell: waitingFor },
    {
      title: "Due by",
      kind: "number",
      cell: (row) => (dueBy(row) ? format.time(dueBy(row)) : "–"),
    },
  ];
  return html`
    <${Table}
      columns=${columns}
      rows=${instructions}
      rowKey=${(it) => `${it.coordinator} ${it.trade_id}`}
    />
  `;
}

/** A page can be empty without being the last. */
async function firstFullPage(api, request, signal) {
  const page = await api.call("instructions", request, signal);
  if (page.instructions.length || !page.next_page_token) return page;
  return firstFullPage(api, { ...request, page_token: page.next_page_token }, signal);
}

/** The overview's short list. */
export function Open({ api, party, mayAct, history, limit }) {
  const result = useFollowed(
    (signal) => firstFullPage(api, { party, page_size: limit }, signal),
    [party],
    history,
  );
  const show = ({ instructions }) =>
    instructions.length
      ? html`<${Listing} ...${{ party, mayAct, instructions }} />`
      : html`<p class="none">No instruction is waiting to match or to settle.</p>`;
  return html`
    <${Card}
      title="Open instructions"
      aside=${html`<a href=${link("instructions")}>All instructions</a>`}
    >
      <${Loaded} result=${result} what="instructions">${show}<//>
    <//>
  `;
}

export function Instructions({ api, party, mayAct, history }) {
  const [request, setRequest] = useState({ party, include_finished: false });
  const { include_finished, page_token } = request;
  const result = useFollowed((signal) => firstFullPage(api, request, signal), [request], history);
  const turnTo = (page_token) => () => setRequest({ ...request, page_token });
  const show = ({ instructions, next_page_token }) => html`
    ${
      instructions.length
        ? html`<${Listing} ...${{ party, mayAct, instructions }} />`
        : html`
            <${Empty} title="No ${page_token ? "more " : ""}${include_finished ? "" : "open "}instructions">
              One appears here when ${party} gives it, or when a counterparty's awaits ${party}.
            <//>
          `
    }
    ${
      (page_token || next_page_token) &&
      html`
        <footer class="actions">
          <button disabled=${!page_token} onClick=${turnTo()}>First page</button>
          <button disabled=${!next_page_token} onClick=${turnTo(next_page_token)}>Next page</button>
        </footer>
      `
    }
  `;
  const finished = html`
    <label class="choice">
      <input
        type="checkbox"
        onChange=${(event) => setRequest({ party, include_finished: event.target.checked })}
      />
      Include finished
    </label>
  `;
  return html`
    <${Heading}
      title="Instructions"
      note="Each side instructs its own node. They settle once they match."
    >
      ${
        mayAct &&
        html`<a class="button primary" href=${link("instruct")}>New trade</a>`
      }
    <//>
    <${Card} title=${include_finished ? "All" : "Open"} aside=${finished}>
      <${Loaded} result=${result} what="instructions">${show}<//>
    <//>
  `;
}
