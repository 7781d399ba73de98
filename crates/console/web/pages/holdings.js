import { listingOf, quantity } from "../directory.js";
import * as format from "../format.js";
import { Card, Empty, Heading, Loaded, Table, html, usePolled } from "../parts.js";
import { useState } from "../vendor/hooks.js";
import { AccountFilter } from "./accounts.js";

const SHOWN_ROWS = 200;
const OWN_PAGE_SIZE = 10_000;
/** An issuer's book can be large, and the node reads all of it each time. */
const [OWN_EVERY_MS, ISSUED_EVERY_MS] = [2000, 10_000];

function Balances({ api, party, search, asIssuer, account }) {
  const whose = asIssuer ? { as_issuer: true } : account ? { account } : { all_accounts: true, page_size: OWN_PAGE_SIZE };
  const load = (signal) => api.call("balances", { party, ...whose }, signal);
  const result = usePolled(load, [party, whose], asIssuer ? ISSUED_EVERY_MS : OWN_EVERY_MS);
  const listing = (row) => listingOf(row.instrument);
  const hasSubAccounts = !asIssuer && result.data?.balances.some((it) => it.owner !== party);
  const columns = [
    ...(hasSubAccounts ? [{ title: "Account", cell: (row) => row.owner }] : []),
    {
      title: "Instrument",
      cell: (row) => html`<strong>${row.instrument}</strong>`,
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
  const [account, choose] = useState(route[0] === party ? route.join("/") : "");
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
      <${AccountFilter} party=${party} chosen=${account} onChoose=${choose} />
    <//>
    <${Balances} ...${shared} asIssuer=${false} account=${account} />
    ${
      registry.data?.parties[0]?.is_issuer &&
      html`<${Balances} ...${shared} asIssuer />`
    }
    ${!registry.data && html`<${Loaded} result=${registry} what="what ${party} issues" />`}
  `;
}
