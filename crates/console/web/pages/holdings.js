import { listingOf, quantity } from "../directory.js";
import * as format from "../format.js";
import { Badge, Card, Empty, Heading, Loaded, Table, html, link, usePolled } from "../parts.js";
import { useState } from "../vendor/hooks.js";
import { AccountFilter } from "./accounts.js";

const SHOWN_ROWS = 200;
const OWN_PAGE_SIZE = 10_000;
/** An issuer's book can be large, and the node reads all of it each time. */
const [OWN_EVERY_MS, ISSUED_EVERY_MS] = [2000, 10_000];

/** What keeps a holding from moving. `accounts` are the party's own or, for an issuer, those that it has frozen. */
function Bars({ row: { owner, instrument }, asIssuer, offset, accounts }) {
  const { state, frozen_instruments = [] } = accounts.get(owner) ?? {};
  const maturity = listingOf(instrument)?.maturity;
  const bars = [
    !asIssuer && state === "STATE_FROZEN" && "Account frozen",
    frozen_instruments.includes(instrument) && "Frozen by its issuer",
    maturity && BigInt(maturity.at) <= BigInt(offset) && "Matured",
  ];
  return bars.filter(Boolean).map((it) => html`${" "}<${Badge} tone="warning">${it}<//>`);
}

function Balances({ api, party, search, asIssuer, account }) {
  const whose = asIssuer ? { as_issuer: true } : account ? { account } : { all_accounts: true, page_size: OWN_PAGE_SIZE };
  const load = async (signal) => {
    const states = { party, as_issuer: asIssuer, account, page_size: OWN_PAGE_SIZE };
    const { accounts } = await api.call("accounts", states, signal);
    const answer = await api.call("balances", { party, ...whose }, signal);
    return { ...answer, accounts: new Map(accounts.map((it) => [it.account, it])) };
  };
  const result = usePolled(load, [party, whose], asIssuer ? ISSUED_EVERY_MS : OWN_EVERY_MS);
  const listing = (row) => listingOf(row.instrument);
  const hasSubAccounts = !asIssuer && result.data?.balances.some((it) => it.owner !== party);
  const columns = [
    ...(hasSubAccounts ? [{ title: "Account", cell: (row) => row.owner }] : []),
    {
      title: "Instrument",
      cell: (row) => html`<strong>${row.instrument}</strong><${Bars} ...${{ row, asIssuer, ...result.data }} />`,
    },
    {
      title: "Kind",
      cell: (row) => listing(row) && (listing(row).is_equity ? "Equity" : format.words(listing(row).kind)),
    },
    asIssuer
      ? { title: "Holder", cell: (row) => row.owner }
      : { title: "Issuer", cell: (row) => listing(row)?.issuer },
    {
      title: "Amount",
      kind: "number",
      cell: (row) => html`<span class="quantity">${quantity(row.amount, row.instrument)}</span>`,
    },
    { title: "Contracts", kind: "number", cell: (row) => format.amount(row.contracts) },
    {
      title: "Also in lots",
      kind: "number",
      cell: (row) =>
        row.lots === "0"
          ? "–"
          : `${quantity(row.amount_in_lots, row.instrument)} in ${format.count(row.lots, "lot")}`,
    },
  ];
  const show = ({ balances, next_page_token }) => {
    if (!balances.length) {
      return html`
        <${Empty} title=${asIssuer ? "Nothing is outstanding" : "No holdings"}>
          ${asIssuer ? `What ${party} issues` : `What ${party} receives`} appears here as soon as it
          commits.
        <//>
      `;
    }
    const rows = balances.filter((it) =>
      `${it.instrument} ${asIssuer || hasSubAccounts ? it.owner : ""}`.toLowerCase().includes(search),
    );
    const unread = next_page_token && `Only the first ${format.amount(balances.length)} holdings are searched. Choose an account.`;
    if (!rows.length)
      return html`<${Empty} title="Nothing matches">${unread || "Try a shorter filter."}<//>`;
    return html`
      <${Table}
        columns=${columns}
        rows=${rows.slice(0, SHOWN_ROWS)}
        rowKey=${(it) => `${it.instrument} ${it.owner}`}
      />
      ${unread && html`<footer class="quiet">${unread}</footer>`}
      ${
        rows.length > SHOWN_ROWS &&
        html`
          <footer class="quiet">
            The first ${SHOWN_ROWS} of ${format.amount(rows.length)}. Filter to find the others.
          </footer>
        `
      }
    `;
  };
  return html`
    <${Card}
      title=${asIssuer ? `Issued by ${party}` : `Held by ${account || party}`}
      aside=${result.data && `As of ${format.time(result.data.offset)}`}
    >
      <${Loaded} result=${result} what="holdings">${show}<//>
    <//>
  `;
}

export function Holdings({ api, party, route }) {
  const [search, setSearch] = useState("");
  const account = route[0] === party ? route.join("/") : "";
  const choose = (chosen) => (location.hash = link("holdings", ...(chosen ? chosen.split("/") : [])));
  const own = { parties: [party], without_members: true };
  const registry = usePolled((signal) => api.call("registry", own, signal), [party], 30_000);
  const shared = { api, party, search };
  return html`
    <${Heading} title="Holdings">
      <input
        type="search"
        aria-label="Filter holdings"
        placeholder="Filter"
        onInput=${(event) => setSearch(event.target.value.trim().toLowerCase())}
      />
      <${AccountFilter} api=${api} party=${party} chosen=${account} onChoose=${choose} />
    <//>
    <${Balances} ...${shared} asIssuer=${false} account=${account} />
    ${
      registry.data?.parties[0]?.is_issuer &&
      html`<${Balances} ...${shared} asIssuer />`
    }
    ${!registry.data && html`<${Loaded} result=${registry} what="what ${party} issues" />`}
  `;
}
