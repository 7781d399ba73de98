// The frame around every page: navigation, the choice of party, and whether its node is in touch.

import { useHistory, useLag } from "./feed.js";
import { FIRST_PAGE } from "./directory.js";
import * as format from "./format.js";
import { Accounts } from "./pages/accounts.js";
import { EventPage, Events } from "./pages/events.js";
import { Holdings } from "./pages/holdings.js";
import { Instruct } from "./pages/instruct.js";
import { Instructions } from "./pages/instructions.js";
import { Lookup } from "./pages/lookup.js";
import { Mandates } from "./pages/mandates.js";
import { NewOffer } from "./pages/new-offer.js";
import { OfferPage } from "./pages/offer.js";
import { Offers } from "./pages/offers.js";
import { Overview } from "./pages/overview.js";
import { Trade } from "./pages/trade.js";
import { Trades } from "./pages/trades.js";
import { Badge, Empty, Heading, html, link, usePolled } from "./parts.js";
import { Retractions } from "./retractions.js";
import { useEffect, useRef, useState } from "./vendor/hooks.js";

const PAGES = [
  { path: "", title: "Overview", Page: Overview },
  { path: "holdings", title: "Holdings", Page: Holdings },
  { path: "accounts", title: "Accounts", Page: Accounts },
  { path: "offers", title: "Offers", Page: Offers, Detail: OfferPage },
  {
    path: "trades",
    title: "Trades",
    Page: Trades,
    Detail: (props) => html`<${props.route.length > 1 ? Trade : Lookup} ...${props} />`,
  },
  {
    path: "instructions",
    title: "Instructions",
    Page: Instructions,
    Detail: (props) => html`<${Trade} ...${props} isInstruction />`,
  },
  { path: "events", title: "Events", Page: Events, Detail: EventPage },
  { path: "mandates", title: "Mandates", Page: Mandates },
  { path: "offer", title: "New offer", Page: NewOffer },
  { path: "instruct", title: "New trade", Page: Instruct },
];

/** A node that is further behind than this is taken for silent by the other members. */
const BEHIND_MS = 1000;

const Missing = () => html`
  <${Heading} title="No such page" />
  <div class="card">
    <${Empty} title="Nothing is at this address">Choose a page from the menu.<//>
  </div>
`;

/** The fragment, such as `#/trades/bank-a/t1`, in parts. A browser sends it to no server. */
function useRoute() {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const changed = () => setHash(location.hash);
    addEventListener("hashchange", changed);
    return () => removeEventListener("hashchange", changed);
  }, []);
  return hash.slice(2).split("/");
}

function Connection({ lag: { data, problem } }) {
  if (problem)
    return html`
      <${Badge} tone="bad">${problem.code === "NOT_READY" ? "Not ready" : "No answer"}<//>
    `;
  if (!data)
    return html`<${Badge} tone="quiet">Connecting<//>`;
  if (data.lagMs > BEHIND_MS)
    return html`<${Badge} tone="warning">${format.duration(data.lagMs)} behind<//>`;
  return html`<${Badge} tone="good">Live<//>`;
}

/**
 * Each account is a `party`, the `api` of its node, and whether the token `mayAct` for it. The demo
 * passes `extras`: its own `pages` under a `title`, a `Banner`, and further `TradeActions`.
 */
export function Console({ accounts, onSignOut, extras = { pages: [] } }) {
  const [chosen, setChosen] = useState(sessionStorage.getItem("party"));
  const choose = (party) => (sessionStorage.setItem("party", party), setChosen(party));
  const account = accounts.find((it) => it.party === chosen) ?? accounts[0];
  const { party, api } = account;
  const [history, lag] = [useHistory(account), useLag(account)];
  const registry = usePolled((signal) => api.call("registry", FIRST_PAGE, signal), [party], 30_000);
  const node = registry.data?.members.find((it) => it.id === registry.data.this_member);

  const isRejected = lag.problem?.code === "UNAUTHENTICATED";
  useEffect(() => void (isRejected && onSignOut?.(lag.problem)), [isRejected]);

  const [path, ...rest] = useRoute();
  const page = [...PAGES, ...extras.pages].find((it) => it.path === path) ?? { Page: Missing };
  const Page = (rest.length > 0 && page.Detail) || page.Page;
  const route = [path, ...rest].join("/");
  // As if a new page had loaded: the keyboard and a screen reader go on from its top.
  const [main, shownRoute] = [useRef(), useRef(route)];
  useEffect(() => {
    if (shownRoute.current === route) return;
    shownRoute.current = route;
    main.current.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, [route]);

  const item = (it) => html`
    <a href=${link(it.path)} aria-current=${it === page ? "page" : undefined}>${it.title}</a>
  `;
  return html`
    <div class="frame">
      <aside>
        <div class="brand">
          <img src="console/icon.svg" alt="" />
          Harbourline
        </div>
        <label class="party">
          Party
          <select name="party" value=${party} onChange=${(event) => choose(event.target.value)}>
            ${accounts.map((it) => html`<option key=${it.party}>${it.party}</option>`)}
          </select>
        </label>
        <nav aria-label="Pages">
          ${PAGES.map(item)}
          ${
            extras.title &&
            html`<p>${extras.title}</p>`
          }
          ${extras.pages.map(item)}
        </nav>
        <footer>
          <div class="connection" role="status">
            <span>Node ${node?.name}</span>
            <${Connection} lag=${lag} />
          </div>
          ${
            onSignOut &&
            html`<button onClick=${() => onSignOut()}>Sign out</button>`
          }
        </footer>
      </aside>
      <main ref=${main} tabindex="-1">
        ${
          lag.isBehind &&
          PAGES.includes(page) &&
          html`
            <p class="stale behind" role="status">
              Not up to date. This is the ledger as of ${format.time(lag.data.offset)} UTC.
            </p>
          `
        }
        <${Retractions} parties=${accounts.map((it) => it.party)} />
        <${Page}
          key="${party} ${route}"
          ...${{ ...account, history, lag, registry, extras, route: rest }}
        />
      </main>
    </div>
  `;
}
