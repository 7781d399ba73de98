import { KEPT_UPDATES } from "../feed.js";
import * as format from "../format.js";
import {
  Badge,
  Card,
  Empty,
  Failed,
  Heading,
  Loaded,
  Movements,
  Status,
  Table,
  TradeLink,
  html,
  link,
  usePolled,
} from "../parts.js";
import { useState } from "../vendor/hooks.js";
import { AccountFilter } from "./accounts.js";
import { waitingFor } from "./trade.js";

const SLOW_US = 100_000;
/** A node lists no more trades in flight than this. */
const MOST_IN_FLIGHT = 50;
const [SEARCHED_AT_ONCE, SEARCH_EVERY_MS] = [1000, 5000];

const tradeKey = (it) => `${it.submitter} ${it.trade_id}`;

const tradeColumns = (party) => [
  {
    title: "Trade",
    kind: "lead",
    cell: (row) => html`<${TradeLink} ...${row} />`,
  },
  {
    title: "Your legs",
    cell: (row) => html`<${Movements} legs=${row.legs} party=${party} />`,
  },
];

export function InFlight({ api, party }) {
  const result = usePolled((signal) => api.call("trades-in-flight", { party }, signal), [party]);
  const show = ({ trades, offset }) => {
    if (!trades.length)
      return html`
        <p class="none">
          No trade has been waiting ${format.duration(SLOW_US / 1000)} or more for its verdict.
        </p>
      `;
    const waited = (row) =>
      format.duration(format.millisecondsBetween(row.in_flight.requested_at, offset));
    const columns = [
      ...tradeColumns(party),
      { title: "Waiting for", cell: (row) => waitingFor(row.in_flight) },
      { title: "So far", kind: "number", cell: waited },
    ];
    return html`
      <${Table} columns=${columns} rows=${trades} rowKey=${tradeKey} />
      ${
        trades.length === MOST_IN_FLIGHT &&
        html`<footer class="quiet">The oldest ${MOST_IN_FLIGHT}. There may be more.</footer>`
      }
    `;
  };
  // Most trades are decided between two looks. Showing those would only make the page jump.
  const slow = result.data && {
    ...result.data,
    trades: result.data.trades.filter(
      (it) => result.data.offset - it.in_flight.requested_at >= SLOW_US,
    ),
  };
  return html`
    <${Card} title="In flight">
      <${Loaded} result=${{ ...result, data: slow }} what="trades in flight">${show}<//>
    <//>
  `;
}

export function Outcomes({ party, updates }) {
  // Rows stand still under the pointer and the keyboard, or a link would move before it is followed.
  const [held, hold] = useState();
  if (!updates.length) {
    return html`
      <${Empty} title="No recent trades">
        Each trade of ${party} appears here as it is decided, for as long as its node keeps history.
      <//>
    `;
  }
  const outcome = ({ status, problem }) => html`
    <${Status} status=${status} />
    ${
      problem &&
      html`<div class="quiet">${format.words(problem.code)}</div>`
    }
  `;
  const columns = [
    ...tradeColumns(party),
    { title: "Outcome", cell: outcome },
    {
      title: "Wait",
      kind: "number",
      cell: (row) => format.duration(format.millisecondsBetween(row.requested_at, row.offset)),
    },
    { title: "Decided", kind: "number", cell: (row) => format.time(row.offset) },
  ];
  const [stop, go] = [() => hold(held ?? updates), () => hold()];
  return html`
    <div
      class="outcomes"
      onPointerMove=${stop}
      onPointerLeave=${go}
      onFocusIn=${stop}
      onFocusOut=${go}
    >
      ${
        held &&
        held[0] !== updates[0] &&
        html`<${Badge} tone="warning">Held while you point<//>`
      }
      <${Table} columns=${columns} rows=${held ?? updates} rowKey=${tradeKey} />
    </div>
  `;
}

function Find() {
  const open = (event) => {
    event.preventDefault();
    location.hash = link("trades", event.target.elements.trade.value);
  };
  return html`
    <form class="actions" role="search" onSubmit=${open}>
      <input name="trade" aria-label="Trade id or reference" placeholder="Trade id or reference" required />
      <button>Find</button>
    </form>
  `;
}

/** The live outcomes, until the user asks for older ones. From then on, pages from the node. */
function Decided({ api, party, history }) {
  const [{ page, problem }, setPast] = useState({});
  const older = async () => {
    try {
      const list = (page_token) =>
        api.call("updates", { party, page_token, page_size: KEPT_UPDATES });
      const from = page ?? (await list());
      setPast({ page: from.next_page_token ? await list(from.next_page_token) : from });
      scrollTo(0, 0);
    } catch (problem) {
      setPast({ page, problem });
    }
  };
  const hasMore = page ? page.next_page_token : history.data?.updates.length === KEPT_UPDATES;
  return html`
    <${Card}
      title="Decided"
      aside=${
        page
          ? html`<button onClick=${() => setPast({})}>Back to live</button>`
          : "Newest first"
      }
    >
      <${Loaded} result=${page ? { data: page } : history} what="trades">
        ${({ updates }) => html`
          <${Outcomes} key=${page?.next_page_token} party=${party} updates=${updates} />
        `}
      <//>
      ${
        problem &&
        html`<${Failed} title="Cannot load older trades" problem=${problem} />`
      }
      ${
        hasMore &&
        html`<footer><button onClick=${older}>Older trades</button></footer>`
      }
    <//>
  `;
}

/** The node lists a party's outcomes, and has no list for each account. So this looks through a page at a time. */
function OfAccount({ api, party, account }) {
  const [page_token, turnTo] = useState("");
  const load = (signal) => api.call("updates", { party, page_token, page_size: SEARCHED_AT_ONCE }, signal);
  const result = usePolled(load, [party, page_token], SEARCH_EVERY_MS);
  const show = ({ updates, next_page_token }) => {
    const own = updates.filter((it) => it.legs.some((leg) => [leg.sender, leg.receiver].includes(account)));
    const searched = `${format.amount(own.length)} of ${format.count(updates.length, "trade")} of ${party} name it.`;
    return html`
      ${own.length > 0 && html`<${Outcomes} key=${page_token} party=${party} updates=${own} />`}
      <footer class="actions">
        <span class="quiet">${searched}</span>
        ${next_page_token && html`<button onClick=${() => turnTo(next_page_token)}>Search older trades</button>`}
      </footer>
    `;
  };
  return html`<${Card} title="Decided in ${account}"><${Loaded} result=${result} what="trades">${show}<//><//>`;
}

export function Trades(props) {
  const [account, choose] = useState("");
  return html`
    <${Heading} title="Trades" note="Only the legs that concern ${props.party}.">
      <${Find} />
      <${AccountFilter} api=${props.api} party=${props.party} chosen=${account} onChoose=${choose} />
    <//>
    <${InFlight} ...${props} />
    <${account ? OfAccount : Decided} key=${account} ...${props} account=${account} />
  `;
}
