// The demo's console: a participant's own pages, for each of five parties, and two pages more.

import { connect, request, savedToken } from "./api.js";
import { Console } from "./app.js";
import { Consortium } from "./consortium.js";
import { Welcome } from "./pages/sign-in.js";
import { Failed, Loading, html, link, usePolled } from "./parts.js";
import { SideBySide } from "./side-by-side.js";
import { render } from "./vendor/preact.js";

const token = savedToken.get();
const demo = (path, signal, body) => request(`demo/${path}`, token, body, signal);

const Banner = ({ nodes }) => html`
  <p class="banner">
    <span>This demo has ${nodes} real nodes on this machine, and some traffic.</span>
    <a href=${link("side-by-side")}>See what each holds of a trade</a>
    <a href=${link("consortium")}>Pause or kill one</a>
  </p>
`;

const TradeActions = ({ submitter, trade_id }) => html`
  <a class="button" href=${link("side-by-side", submitter, trade_id)}>See it side by side</a>
`;

const extras = (firstTrade, nodes) => ({
  title: "Only in the demo",
  pages: [
    {
      path: "side-by-side",
      title: "Side by side",
      Page: (props) => html`<${SideBySide} ...${{ ...props, demo, firstTrade }} />`,
    },
    {
      path: "consortium",
      title: "Consortium",
      Page: () => html`<${Consortium} demo=${demo} />`,
    },
  ],
  Banner: () => html`<${Banner} nodes=${nodes} />`,
  TradeActions,
});

async function load(signal) {
  const { accounts, first_trade, nodes } = await demo("accounts", signal);
  const open = ({ party, node, token }) => ({
    party,
    api: connect(`nodes/${node}/`, token),
    mayAct: true,
  });
  const firstTrade = [first_trade.submitter, first_trade.id];
  return { accounts: accounts.map(open), extras: extras(firstTrade, nodes) };
}

function Start() {
  const { data, problem } = usePolled((signal, known) => known ?? load(signal), []);
  if (data)
    return html`<${Console} ...${data} />`;
  return html`
    <${Welcome}>
      ${
        problem && problem.code !== "NOT_READY"
          ? html`<${Failed} title="Not signed in" problem=${problem} />`
          : html`<${Loading} what="the demo, whose nodes are starting" />`
      }
    <//>
  `;
}

document.head.append(
  Object.assign(document.createElement("link"), { rel: "stylesheet", href: "console/demo.css" }),
);
render(
  html`<${Start} />`,
  document.body,
);
